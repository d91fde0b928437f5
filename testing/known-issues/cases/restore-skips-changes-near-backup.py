"""Just after a backup a limit is raised from 1,000 to 5,000, 3,000 are charged, and it is put back
to 1,000. The log of changes has no gaps and no `version`, and its clock is one minute slow;
docs/backup.md allows five. Right: the restored period reads as it did in the old cluster, and
allowed work is no overage.

CONTROL=1 gives the log a right clock.
"""

import json
import os
import shutil
import time

from harness import SCRATCH, URL, Nodes, charge, put, require, tallyhall, usage, verdict

SLOW = 0 if os.environ.get("CONTROL") == "1" else 60
changes = []


def change(limit):
    put("w", limit, "year")
    changes.append(
        {
            "op": "put",
            "workspace": "w",
            "name": "t",
            "limit": limit,
            "period": "year",
            "time": int((time.time() - SLOW) * 1000),
        }
    )
    time.sleep(1.5)


def figures():
    return {name: usage("w").get(name, 0) for name in ("limit", "used", "overage")}


nodes = Nodes(flags=("--warm-up-seconds=0",)).start_all()
change(1000)
require(
    tallyhall("backup", SCRATCH / "backup", f"--url={URL}").returncode == 0, "the backup failed"
)
time.sleep(1.5)
change(5000)
answer = charge("w", "k", 3000)
require(answer["status"] == "allowed", answer)
time.sleep(1.5)
change(1000)
before = figures()
nodes.stop(0)
shutil.rmtree(nodes.data(0))

nodes.start_all()
(SCRATCH / "changes.jsonl").write_text("".join(json.dumps(line) + "\n" for line in changes))
(SCRATCH / "work.jsonl").write_text(
    json.dumps(
        {
            "op": "charge",
            "workspace": "w",
            "key": "k",
            "amounts": {"t": 3000},
            "time": answer["decided_at"],
        }
    )
    + "\n"
)
done = tallyhall(
    "restore",
    SCRATCH / "backup",
    "--work",
    SCRATCH / "work.jsonl",
    "--changes",
    SCRATCH / "changes.jsonl",
    f"--url={URL}",
)
print(done.stdout, done.stderr)
require(done.returncode == 0, "the restore failed")
verdict(f"old cluster {before}, restored {figures()}", figures() != before)
