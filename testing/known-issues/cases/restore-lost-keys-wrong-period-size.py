"""A limit of 1,000 an hour is backed up at ten to the hour, and raised to 10,000. In the next hour
the customer spends 5,000, all allowed. An hour later the limit is set to 20,000. The cluster is
lost, and the backup's file of keys is damaged, so it is restored with --skip-damaged-keys and
with whole logs of work and changes.

docs/backup.md: every period reads as it did, and usage is exact if the work covers the period.
No allowed charge may become overage. CONTROL=1: the file of keys is sound.
"""

import json
import os
import shutil
import time
from datetime import UTC, datetime

from harness import SCRATCH, URL, Nodes, charge, end, put, require, settle, tallyhall, verdict

FOLDER, WORK, CHANGES = SCRATCH / "backups", SCRATCH / "work.jsonl", SCRATCH / "changes.jsonl"
changes, ahead = [], 0


def text(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def set_clock(seconds):
    global ahead
    ahead = seconds - time.time()
    nodes.set_clocks(text(seconds))


def change(size):
    body = {"limit": size, "period": "hour"}
    answer = settle("PUT", "/v1/workspaces/acme/limits/t", body)
    require(answer["status"] == "ok", f"the PUT failed: {answer}")
    line = {"op": "put", "workspace": "acme", "name": "t", "time": text(time.time() + ahead)}
    changes.append({**line, **body, "version": answer["version"]})


def invoice():
    done = tallyhall("export", "--at", text(hour + 4200), "--json", "--url", URL)
    require(done.returncode == 0, f"the export failed: {done.stderr}")
    return {
        field: json.loads(done.stdout)["usage"][0][field] for field in ("limit", "used", "overage")
    }


nodes = Nodes().start_all()
hour = (time.time() // 3600 + 1) * 3600
set_clock(hour + 3000)
put("acme", 1_000, period="hour")
answers = [charge("acme", f"early{n}", 10) for n in range(20)]
amounts = [10] * 20
require(tallyhall("backup", FOLDER, "--url", URL).returncode == 0, "the backup failed")
change(10_000)
set_clock(hour + 4200)
answers += [charge("acme", f"k{n}", 1_000) for n in range(5)]
amounts += [1_000] * 5
require(all(answer["status"] == "allowed" for answer in answers), "a charge was not allowed")
set_clock(hour + 7500)
change(20_000)
before = invoice()
lines = [
    {
        "workspace": "acme",
        "key": a["key"],
        "op": "charge",
        "amounts": {"t": n},
        "time": a["decided_at"],
    }
    for a, n in zip(answers, amounts, strict=False)
]
WORK.write_text("".join(json.dumps(line) + "\n" for line in lines))
CHANGES.write_text("".join(json.dumps(line) + "\n" for line in changes))
if os.environ.get("CONTROL") != "1":
    for file in FOLDER.glob("*.records"):
        file.write_bytes(file.read_bytes()[:-1])

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
set_clock(time.time() + ahead)
restored = tallyhall(
    "restore", FOLDER, "--skip-damaged-keys", "--work", WORK, "--changes", CHANGES, "--url", URL
)
require(restored.returncode == 0, f"the restore failed: {restored.stderr}")
print(restored.stdout.strip())
after = invoice()
verdict(f"the old cluster: {before}; restored: {after}", before != after)
