"""After a backup, a billing job sets a limit to 1,000 under an Idempotency-Key, and another job
deletes a second limit under its own key. Then the customer upgrades: 5,000, and the second limit
is put again. All four are in the log that `restore --changes` is given. After the restore the
two jobs are delivered once more, minutes after the first time, with the same keys.

Right: they get their first answers and undo nothing, as in the old cluster. CONTROL=1 takes the
backup after the changes.
"""

import http.client
import json
import os
import shutil
import time

from harness import PORT, SCRATCH, URL, Nodes, put, require, settle, tallyhall, verdict

CONTROL, log = os.environ.get("CONTROL"), []


def change(op, name, key, **body):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    link.request(
        op.upper(),
        f"/v1/workspaces/w/limits/{name}",
        json.dumps(body) if body else None,
        {"Idempotency-Key": key},
    )
    answer = json.loads(link.getresponse().read())
    require(answer["status"] == "ok", answer)
    log.append(
        {
            "op": op,
            "workspace": "w",
            "name": name,
            "time": int(time.time() * 1000),
            "version": answer["version"],
            "key": key,
            **body,
        }
    )
    time.sleep(0.3)
    return answer["version"]


def jobs():
    return change("put", "t", "job-1", limit=1000, period="month"), change("delete", "u", "job-2")


def limits():
    return {
        limit["name"]: limit["limit"]
        for limit in settle("GET", "/v1/workspaces/w/limits")["limits"]
    }


def backup():
    require(
        tallyhall("backup", SCRATCH / "backup", f"--url={URL}").returncode == 0, "the backup failed"
    )


def restore(lines, *more):
    (SCRATCH / "changes.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    return tallyhall("restore", SCRATCH / "backup", "--changes", SCRATCH / "changes.jsonl", *more)


nodes = Nodes(flags=("--warm-up-seconds=0",)).start_all()
put("w", 100)
put("w", 100, name="u")
CONTROL or backup()
first = jobs()
change("put", "t", "job-3", limit=5000, period="month")
change("put", "u", "job-4", limit=200, period="month")
lines, before = list(log), limits()
require(jobs() == first and limits() == before, "the old cluster did not replay")
CONTROL and backup()
nodes.stop(0)
shutil.rmtree(nodes.data(0))

nodes.start_all()
with_keys = restore(lines, "--check")
if with_keys.returncode:
    print("a log with the keys:", with_keys.stderr.strip()[:300])
    lines = [{field: value for field, value in line.items() if field != "key"} for line in lines]
done = restore(lines, f"--url={URL}")
require(done.returncode == 0 and limits() == before, f"the restore failed: {done.stderr}")
again = jobs()
verdict(
    f"versions answered: first {first}, resent {again}; limits restored {before}, after the resends {limits()}",
    limits() != before,
)
