"""The three nodes with a workspace's range go down, and the operator removes them, as the runbook
says for dead nodes. Two disks are destroyed. The third node is started again for a salvage
("start every node that can be started"). Right: `remove` refuses or warns, or the salvage copies
that node's replica or at least names the node.

Uses the 18 ports from PORT. CONTROL=1 does not remove the third node.
"""

import os
import shutil
import time

from harness import (
    PORT,
    SCRATCH,
    URL,
    Nodes,
    batch,
    call,
    charge,
    end,
    eventually,
    first_range,
    is_healthy,
    put,
    require,
    tallyhall,
    verdict,
)

CONTROL = os.environ.get("CONTROL") == "1"


class Six(Nodes):
    def port(self, kind, i):
        return PORT + 6 * ("http", "binary", "peer").index(kind) + i


def place(wanted):
    for _ in range(20):
        found = first_range("w")
        now = set(found["replicas"])
        if now == wanted:
            return
        if now - wanted and wanted - now:
            call(
                "POST",
                "/v1/admin/move",
                {"range": found["id"], "from": min(now - wanted), "to": min(wanted - now)},
                timeout=60,
            )
        time.sleep(0.5)
    require(False, "the range was not moved")


nodes = Six(
    6, flags=("--warm-up-seconds=0",), java_options="-Xmx200m -XX:TieredStopAtLevel=1"
).start_all()
put("w", 10**6)
first = {f"k{n}": charge("w", f"k{n}") for n in range(100)}
for source in (3, 4, 5):  # The directory, range 0, must keep its majority.
    for target in (0, 1, 2):
        call(
            "POST",
            "/v1/admin/move",
            {"range": 0, "from": f"node{source}", "to": f"node{target}"},
            timeout=60,
        )
place({"node3", "node4", "node5"})
time.sleep(1)
for i in (3, 4, 5):
    end(nodes.process[i])
shutil.rmtree(nodes.data(4))
shutil.rmtree(nodes.data(5))
for i in (5, 4) if CONTROL else (5, 4, 3):
    done = []
    require(
        eventually(
            lambda: (
                done.append(tallyhall("remove", f"node{i}", f"--url={URL}"))
                or done[-1].returncode == 0
                or "only" in done[-1].stderr
            ),
            90,
        ),
        done[-1].stderr,
    )
    print(
        f"remove node{i}: exit {done[-1].returncode}: {done[-1].stdout.strip()} {done[-1].stderr.strip()}"
    )
nodes.start(3)
require(eventually(lambda: is_healthy("live", 3), 60), "node3 does not run")
time.sleep(8)
print(*(line[:220] for line in nodes.log(3) if "removed" in line.lower()), sep="\n")
urls = ",".join(f"http://127.0.0.1:{PORT + i}" for i in range(4))
salvage = tallyhall("backup", SCRATCH / "salvage", "--salvage", f"--url={urls}")
print(f"salvage exits {salvage.returncode}:", salvage.stdout, salvage.stderr[-300:])
require(salvage.returncode == 0, "the salvage failed")

for i in range(4):
    end(nodes.process[i])
shutil.rmtree(nodes.data(0))
Nodes(1, flags=("--warm-up-seconds=0",)).start_all()
restore = tallyhall("restore", SCRATCH / "salvage", f"--url={URL}")
require(restore.returncode == 0, f"the restore failed: {restore.stderr}")
answers = batch("lookup", "w", list(first))
found = sum(answer["status"] == "found" for answer in answers)
named = "node3" in salvage.stdout + salvage.stderr
verdict(
    f"{found} of 100 keys were salvaged; the salvage names node3: {named}",
    found < 100 and not named,
)
