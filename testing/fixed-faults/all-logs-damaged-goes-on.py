"""Power fails on all three nodes, and leaves zeros in the last sector of each log that has frames.
Every acknowledged charge must still be there, or else the cluster must not decide those keys again.

The script kills the nodes and zeroes that one sector. CASE=files deletes the `log-*` files instead,
as a careless log clean-up would. CONTROL=1 tears only the bytes after the last acknowledged frame.
"""

import os
import time

from harness import (
    UNSETTLED,
    URL,
    Nodes,
    batch,
    charge,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    tallyhall,
    usage,
    verdict,
)

CONTROL, FILES, SECTOR = os.environ.get("CONTROL") == "1", os.environ.get("CASE") == "files", 4096
nodes = Nodes(3, flags=("--warm-up-seconds=0", "--lanes=1")).start_all()
put("w", 10**6)


def log_end(i):
    """The newest segment that has frames, and where they end."""
    used = [
        (path, len(path.read_bytes().rstrip(b"\0"))) for path in sorted(nodes.data(i).glob("log-*"))
    ]
    return [each for each in used if each[1]][-1]


first = {}
while len(first) < 300:
    key = f"k{len(first)}"
    first[key] = charge("w", key)
    require(first[key]["status"] == "allowed", f"{key} got {first[key]}")
time.sleep(1)
before = usage("w")["used"]
for i in range(3):
    nodes.process[i].kill()
for i in range(3):
    nodes.process[i].wait()
    path, end_at = log_end(i)
    with open(path, "r+b") as log:
        if CONTROL:
            log.seek(end_at + 16)
            log.write(os.urandom(-(end_at + 16) % SECTOR))
        elif FILES:
            for each in nodes.data(i).glob("log-*"):
                each.unlink()
        else:
            log.seek(end_at - end_at % SECTOR)
            log.write(bytes(SECTOR))
for i in range(3):
    nodes.start(i)
ready = eventually(lambda: all(is_healthy("ready", i) for i in range(3)), 60)
print(*(line[:260] for i in range(3) for line in nodes.log(i) if "damaged" in line), sep="\n")
status = tallyhall("status", f"--url={URL}")
print(f"all ready: {ready}; status exits {status.returncode}: {status.stdout[:100]}")
read = settle("GET", "/v1/workspaces/w/usage", seconds=10)
if read["status"] in UNSETTLED:
    verdict("the cluster waits, and has answered nothing wrongly", False)
after = read["usage"][0]["used"] if read["status"] == "ok" else read["status"]
answers = batch("charge", "w", list(first), amounts={"t": 1})
changed = sum(
    answer.get("decided_at") != first[key]["decided_at"]
    for key, answer in zip(first, answers, strict=False)
)
verdict(
    f"used went from {before} to {after}; {changed} of {len(first)} acknowledged keys got another answer",
    changed or after != before,
)
