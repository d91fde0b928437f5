"""After a restore every period reads as before, or else is named.

After the backup, a limit for each user goes from hard and daily to monthly. The next day it turns soft and daily by
plan, a user does 50 of work, and a PUT with `replace` makes it hard. With CONTROL=1 it turns soft on the first day."""

import time

import operator_kit
from harness import require, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait

true_now = operator_kit.now


def next_day(node):
    operator_kit.now = lambda ahead=0: true_now(ahead + 86_400)
    must("POST", "/v1/testing/skew", {"ms": 86_400_000}, node)
    time.sleep(3)


def to(plan):
    books.workspace("acme", plan=plan)
    time.sleep(1.2)


def used(node):
    return must("GET", "/v1/workspaces/acme/subjects/u/usage", node=node)["usage"][0]["used"]


found([0])
books = Books()
for name, period, soft in (("hard", "day", False), ("other", "month", True), ("soft", "day", True)):
    books.plan(name, {"t": {"limit": 90, "period": period, "per": "subject", "soft": soft}})
to("hard")
backup()
time.sleep(1.2)
to("other")
if CONTROL:
    to("soft")
next_day(0)
wait("ready", 0)
if not CONTROL:
    to("soft")
books.decide("record", "acme", "k", {"t": 50}, subject="u")
time.sleep(1.2)
books.put("acme", "t", 90, "day", per="subject", soft=False, replace=True)
before = used(0)
kill(0)
empty([1])
next_day(1)
done = restore([1], books.work, books.changes)
require(done.returncode == 0, done.stderr)
after = used(1)
verdict(
    f"the user has used {before} before the restore, and {after} after; nothing named",
    before != after,
)
