"""From a complete log, a restore bills all work once, or names the workspace (BK10, BK11, BK13).

Somebody releases a scope's hold, and its work goes on: 200 tokens before a backup, and 100 after it. The application
logs one line for the finished work, under the scope's key, as docs/backup.md asks. The restore must bill 300.
SUSPEND=1: the workspace is suspended before the release, and the backup is taken after the work has ended.
CONTROL=1: nobody releases.
"""

import json
import os
import time

from callers_kit import CONTROL, figures, python_caller
from harness import SCRATCH, eventually, put, require, verdict
from operator_kit import backup, found, kill, must, restore, start, wait

SOURCE = """
import os, time
from tallyhall import Client

with Client(os.environ["URL"]).stream_reservation("acme", {"t": 1000}, ttl=20, key="job") as hold:
    for _ in range(3):
        hold.use("t", 100)
        time.sleep(2)
        print("used")
        input()
print(hold.decided_at.isoformat())
"""

found([0])
put("acme", 10**6)
time.sleep(1)
caller = python_caller(SOURCE)
caller.expect("used")
SUSPEND = os.environ.get("SUSPEND") == "1"
if SUSPEND:
    must("PUT", "/v1/workspaces/acme", {"suspended": True})
if not CONTROL:
    must("POST", "/v1/release", {"workspace": "acme", "key": "job"})
caller.tell()
caller.expect("used")
backup()
caller.tell()
caller.expect("used")
caller.tell()
line = {
    "op": "commit",
    "workspace": "acme",
    "key": "job",
    "amounts": {"t": 300},
    "decided_at": caller.line(),
}
require(figures("acme")["t"] == 300, "the old cluster did not bill 300")
if SUSPEND:
    backup()
kill(0)
start(0, data=SCRATCH / "restored")
wait("live", 0)
time.sleep(2)
done = restore([0], [line])
require(done.returncode == 0, f"the restore failed: {done.stderr}")
require(eventually(lambda: not figures("acme", "held")["t"], 60), "a hold did not end")
billed, named = figures("acme")["t"], json.loads(done.stdout)["undetermined"]
verdict(f"300 tokens are billed as {billed}; in doubt: {named}", billed != 300)
