"""A known subject's charge is never refused for the heap, nor is a change that was scheduled (BD4).

One workspace gives 8,000 users a sliding limit, and another schedules a change of plan. Many small workspaces then open holds
until the node takes no more. With CONTROL=1 they open none.
"""

from bills_kit import CONTROL, Customer, charge_users, leap_to, now, plan, stamp, start
from harness import at_once, batch, put, require, verdict

nodes, _ = start(leaps=False, heap="128m")
put("big", 10**9, "hour", per="subject", sliding=True)
users = [f"user{i}" for i in range(8_000)]
require(len(charge_users(nodes, users, "first", 1)) == len(users), "the users were not all made")
plan("larger", **{name: {"limit": 5, "period": "month"} for name in "tuv"})
mover = Customer("mover")
mover.limit(1, period="month")
mover.change(**{"plan": "larger", "from": stamp(now() + 600)})

small = [f"w{i}" for i in range(700)]
at_once(lambda name: put(name, 1000), small, 8)
keys = [f"{i:0200d}" for i in range(100)]


def is_refused(name):
    answers = batch("reserve", name, keys, amounts={"t": 1}, ttl_ms=3_000_000)
    return "memory" in answers[-1].get("message", "")


require(CONTROL or any(map(is_refused, small)), "the node took all the holds")

allowed = len(charge_users(nodes, users, "second", 1, 20))
leap_to(now() + 660)
moved = len(mover.get("/usage")["usage"]) == 3
verdict(
    f"{allowed} of {len(users)} known users were charged, and the change was {'made' if moved else 'refused'}",
    allowed < len(users) or not moved,
)
