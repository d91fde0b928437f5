"""After the last backup a customer moves down from 10,000 a month to 1,000, while no hold is open.
Then two streams run at once: each reserves 100, the first commits 5,000 and the second 100. The
cluster reads limit 1,000, used 1,000 and overage 4,100. It is lost, and restored by
docs/backup.md with whole logs of work and changes. Nothing raced the change, so the period must
read as it did: the restore must not raise the limit, nor drop the overage from the invoice.

CASE=new: no cut. The limit is first put after the backup at 1,000 an hour, and is raised in a
later hour. CONTROL=1: the second stream ends before the first begins.
"""

import json
import os
import shutil
import time
from datetime import UTC, datetime

from harness import SCRATCH, URL, Nodes, end, put, require, settle, tallyhall, verdict

CONTROL, NEW = os.environ.get("CONTROL") == "1", os.environ.get("CASE") == "new"
FOLDER, WORK, CHANGES = SCRATCH / "backups", SCRATCH / "work.jsonl", SCRATCH / "changes.jsonl"
work, changes, holds, ahead = [], [], {}, 0


def text(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def set_clock(seconds):
    global ahead
    ahead = seconds - time.time()
    nodes.set_clocks(text(seconds))


def change(size):
    body = {"limit": size, "period": "hour" if NEW else "month"}
    answer = settle("PUT", "/v1/workspaces/acme/limits/t", body)
    require(answer["status"] == "ok", f"the PUT failed: {answer}")
    line = {"op": "put", "workspace": "acme", "name": "t", "time": text(time.time() + ahead)}
    changes.append({**line, **body, "version": answer["version"]})
    time.sleep(1)


def reserve(key):
    answer = settle("POST", "/v1/reserve", {"workspace": "acme", "key": key, "amounts": {"t": 100}})
    require(answer["status"] == "allowed", f"the reserve failed: {answer}")
    holds[key] = answer["decided_at"]
    time.sleep(0.1)


def commit(key, amount):
    body = {"workspace": "acme", "key": key, "amounts": {"t": amount}}
    require(settle("POST", "/v1/commit", body)["status"] == "committed", "the commit failed")
    work.append({**body, "op": "commit", "time": holds[key]})


def invoice():
    done = tallyhall("export", "--at", holds["long"], "--json", "--url", URL)
    require(done.returncode == 0, f"the export failed: {done.stderr}")
    row = next(row for row in json.loads(done.stdout)["usage"] if row["workspace"] == "acme")
    return {field: row[field] for field in ("limit", "used", "overage")}


nodes = Nodes().start_all()
hour = (time.time() // 3600 + 1) * 3600
set_clock(hour + 1200)
put("other" if NEW else "acme", 10_000)
require(tallyhall("backup", FOLDER, "--url", URL).returncode == 0, "the backup failed")
change(1_000)
if CONTROL:
    reserve("short"), commit("short", 100), reserve("long"), commit("long", 5_000)
else:
    reserve("long"), reserve("short"), commit("long", 5_000), commit("short", 100)
if NEW:
    set_clock(hour + 3900)
    change(10_000)
before = invoice()
WORK.write_text("".join(json.dumps(line) + "\n" for line in work))
CHANGES.write_text("".join(json.dumps(line) + "\n" for line in changes))

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
set_clock(time.time() + ahead)
restored = tallyhall("restore", FOLDER, "--work", WORK, "--changes", CHANGES, "--url", URL)
require(restored.returncode == 0, f"the restore failed: {restored.stderr}")
print(restored.stdout.strip())
after = invoice()
verdict(f"the old cluster: {before}; restored: {after}", before != after)
