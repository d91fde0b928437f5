"""A range that knows one limit to be full denies, even while the room of a later one cannot be learnt.

Two workspaces of two ranges have a monthly limit and a daily one for each user, which 20 users fill.
One then loses its home, and the other its second range. Each user whose range still answers must be denied.
With CONTROL=1 no node is lost. It uses 15 ports.
"""

import os
import time
from collections import Counter

os.environ["SLOTS"] = "5"
from harness import at_once, call, put, require, settle, split, verdict
from money_kit import CONTROL
from operator_kit import found, kill
from runbook_kit import place

KEPT, LOST = (0, 1, 2), (2, 3, 4)
USERS = [f"user{i}" for i in range(20)]


def body(workspace, user, job, amount):
    key = f"~for-k7q2xw9z/{user}/{job}"
    return {"workspace": workspace, "subject": user, "key": key, "amounts": {"t": amount}}


def answers(workspace, users, op, amount):
    def ask(user):
        request = body(workspace, user, f"{op}{amount}", amount)
        if op == "check":
            del request["key"]
        return settle("POST", f"/v1/{op}", request, seconds=4)["status"]

    return Counter(at_once(ask, users, len(USERS)))


def still_answers(workspace, user):
    lookup = {"workspace": workspace, "key": body(workspace, user, "first", 0)["key"]}
    return call("POST", "/v1/lookup", lookup)["status"] == "found"


found([0, 1, 2, 3, 4], "--lanes=1")
for name, slots in (("homeless", (LOST, KEPT)), ("halved", (KEPT, LOST))):
    put(name, 1_000_000)
    put(name, 10, "day", name="each", meter="t", per="subject")
    split(name, 2, pin=True)
    require(place(name, slots), "the ranges were not placed")
    for user in USERS:
        first = settle("POST", "/v1/charge", body(name, user, "first", 10))
        require(first["status"] == "allowed", first)
if not CONTROL:
    kill(3, 4)
    time.sleep(5)

seen = {}
# Each amount is more than the range has, but fits the month.
for name, amount in (("homeless", 600_000), ("halved", 999_700)):
    alive = at_once(lambda user: still_answers(name, user), USERS, len(USERS))
    users = [user for user, is_alive in zip(USERS, alive, strict=True) if is_alive]
    require(users and (CONTROL or users != USERS), f"{len(users)} users' ranges answer")
    for op in ("charge", "reserve", "check"):
        seen[f"{op} in {name}"] = dict(answers(name, users, op, amount))
verdict(seen, any(set(it) != {"denied"} for it in seen.values()))
