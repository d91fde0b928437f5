"""An outage does not change the order of events (docs/credits.md), and a change with "from" counts from that
instant even after one (docs/plans.md).

Each user has 600, and the plan falls to 100 at some instant. Each user holds 100 and reports 500. Half of
the holds expire 3 s before that instant, and must bill 500 used. The others expire 3 s after it, and must
bill 100 used and 400 overage. The node is down over all three instants. CONTROL=1 leaves the outage out.
"""

import collections
import os
import time

from harness import Nodes, at_once, end, require, verdict
from money_kit import CONTROL, Customer, plan, sleep_until, stamp

USERS = int(os.environ.get("USERS", 30))
nodes = Nodes(1).start_all()
plan("large", 600, per="subject")
plan("small", 100, per="subject")
change = time.time() + 20
customers = [Customer("whole", 1), Customer("split", 3)]
for customer in customers:
    customer.change(plan="large")
    customer.change(plan="small", **{"from": stamp(change)})
jobs = [
    (customer, when, f"{when}{i}")
    for customer in customers
    for when in ("before", "after")
    for i in range(USERS)
]


def start(job):
    customer, when, user = job
    ends = change + (3 if when == "after" else -3)
    customer.do("reserve", user, 100, subject=user, ttl_ms=int((ends - time.time()) * 1000))
    customer.do("report", user, 500, ttl_ms=1)


def bill(job):
    customer, when, user = job
    row = customer.must("ok", "GET", f"{customer.path}/subjects/{user}/usage")["usage"][0]
    return customer.name, when, row["used"], row["overage"]


at_once(start, jobs, 8)
require(time.time() < change - 5, "the set-up was too slow")
if not CONTROL:
    end(nodes.process[0])
sleep_until(change + 5)
if not CONTROL:
    nodes.start_all()
time.sleep(2)
bills = collections.Counter(at_once(bill, jobs, 8))
right = {("before", 500, 0), ("after", 100, 400)}
verdict(f"users by used and overage: {dict(bills)}", {each[1:] for each in bills} != right)
