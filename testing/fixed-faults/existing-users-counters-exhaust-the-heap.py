"""A workspace that grows without end stops at its share of the heap, and ends no node (BD1, BD3).

A workspace gets 80,000 users under one limit, which heaps of 128 MB admit with no refusal. It then puts more limits for each user,
until one is refused or it has the 64 that it may have, and each user is charged once on each of two days. Nodes that have died are started again.
With CONTROL=1 the limits come before the users, so that the nodes refuse some of those.
"""

from bills_kit import CONTROL, HOUR, charge_users, dead, judge_survival, leap_to, now, start
from harness import put, require, settle


def more_limits():
    for i in range(63):
        terms = {"limit": 10**12, "period": "day", "meter": "t", "per": "subject"}
        answer = settle("PUT", f"/v1/workspaces/big/limits/daily{i}", terms, seconds=0)
        if "share" in answer.get("message", ""):
            return
        require(answer["status"] == "ok", f"the limit was neither made nor refused: {answer}")


nodes, _ = start(3, leaps=False, heap="128m")
put("big", 10**12, per="subject")
put("other", 1000)
if CONTROL:
    more_limits()
users = charge_users(nodes, [f"user{i}" for i in range(80_000)], "first", 1)
require(CONTROL or len(users) == 80_000, f"only {len(users)} users were made")
if not CONTROL:
    more_limits()
allowed = len(charge_users(nodes, users, "second", 100_000))
if not dead(nodes):
    leap_to(now() + 24 * HOUR)
    allowed += len(charge_users(nodes, users, "third", 100_000, 30))
judge_survival(nodes, f"after {allowed} charges of {len(users)} users")
