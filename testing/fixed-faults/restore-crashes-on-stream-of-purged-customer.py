"""Logs may reach back before the backup.

A customer streams (reserve, report, commit), and is deleted with purge. The backup is taken just after the purge has
ended, and the log of work still has that customer's lines. With CONTROL=1 the deletion has no purge."""

import time

from harness import call, eventually, put, require, usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait


def skew(hours, node=0):
    must("POST", "/v1/testing/skew", {"ms": int(hours * 3_600_000)}, node)
    time.sleep(3)


found([0])
books = Books()
put("gone", 1000, "year")
put("other", 1000, "year")
books.decide("reserve", "gone", "job", {"t": 20})
books.decide("report", "gone", "job", {"t": 5})
books.decide("commit", "gone", "job", {"t": 15})
must("DELETE", "/v1/workspaces/gone" + ("" if CONTROL else "?purge=true"))
for hours in (0.5, 1, 25.1):
    skew(hours)
    wait("ready", 0)
    books.decide("charge", "other", f"k{hours}", {"t": 10})
everyone = "/v1/workspaces?include_deleted=true"
require(
    CONTROL or eventually(lambda: call("GET", everyone).get("workspaces") == ["other"], 30),
    "the purge did not end",
)
backup()
books.decide("charge", "other", "later", {"t": 10})
kill(0)
empty([1])
skew(25.1, 1)
done = restore([1], books.work)
if done.returncode:
    verdict(f"the restore exited {done.returncode}: {done.stderr[:600]}", True)
used = usage("other", node=1)["used"]
verdict(f"restored; the other customer has used {used} of an expected 40", used != 40)
