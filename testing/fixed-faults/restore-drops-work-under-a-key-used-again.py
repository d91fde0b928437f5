"""From complete logs, each period gets the bill that it had, or its workspace is named (BK11). Logs may
reach back before the backup (BK10).

A customer's job is charged 100 under the key "sync". 27 hours later the cluster has rightly forgotten
that key, and the job is charged 100 under it again, after the last backup. The log has both lines.
With CONTROL=1 the second charge has another key. Needs a C compiler.
"""

import json
import time

from full_kit import Clocks
from harness import batch, put, require, settle, usage, verdict
from operator_kit import CONTROL, Books, backup, found, kill, wait

clocks = Clocks()  # Time passes at once for every program.
found([0, 2, 3], "--max-clock-jump-hours=100")
put("acme", 150, "day")
books = Books()
first = books.decide("charge", "acme", "sync", {"t": 100})
put("busy", 10**9)
for i in range(60):  # Other customers' work, since keys expire by the file.
    batch("charge", "busy", [f"{i}-{j}" for j in range(1000)], amounts={"t": 1})
time.sleep(3)

asked = {"workspace": "acme", "key": "sync"}
for step in range(7):
    clocks.leap(27)
    time.sleep(11)
    wait("ready", 0, 2, 3)
    books.decide("charge", "acme", f"day-{step}", {"t": 1})
    time.sleep(1)
    if settle("POST", "/v1/lookup", asked)["status"] == "not_found":
        break
else:
    require(False, "the key was not forgotten")
time.sleep(3)
backup()
time.sleep(2)
key = "sync-2" if CONTROL else "sync"
second = books.decide("charge", "acme", key, {"t": 100})
require(second["status"] == "allowed" and not second.get("replayed"), second)
print("charged at", first["decided_at"], "and", second["decided_at"])
before = usage("acme")["used"]

kill(2, 3)
done = books.restore()
if done.returncode == 2 and "acme" in done.stderr:
    verdict("the restore names the workspace", False)
require(done.returncode == 0, f"the restore failed: {done.stderr}")
answer = json.loads(done.stdout)
named = answer["undetermined"] + answer["unsure_usage"] + answer["left_out"]
after = usage("acme", node=1)["used"]
found = settle("POST", "/v1/lookup", {"workspace": "acme", "key": key}, 1)["status"]
verdict(
    f"today's used was {before}, and is {after} after the restore; the key is {found}; "
    f"{len(named)} periods are named; {answer['work']}",
    after != before and not named,
)
