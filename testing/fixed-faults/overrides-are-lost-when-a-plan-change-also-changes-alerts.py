"""Overrides outlast a change of their limit's anchor, zone or softness (LM22, LM12, api/http.md "Subjects").

Each user may spend 2,000, but ann is capped at 100 and bob may spend 50,000. The customer upgrades and gets an anchor,
in one PUT as docs/plans.md advises. The new plan's limit differs only in its size and in having `alert_at`.
With CONTROL=1 both plans have the same `alert_at`.
"""

from bills_kit import CONTROL, Customer, must, now, plan, stamp, start
from harness import require, verdict

start()
each = {"period": "month", "meter": "t", "per": "subject"}
plan("free", each={**each, "limit": 2000, **({"alert_at": [80]} if CONTROL else {})})
plan("pro", each={**each, "limit": 5000, "alert_at": [80]})
got = {}
for customer in (Customer("whole"), Customer("split")):
    customer.change(plan="free")
    if customer.name == "split":
        customer.split()
    for subject, size in (("ann", 100), ("bob", 50_000)):
        must("ok", "PUT", f"{customer.path}/subjects/{subject}/limits/each", {"limit": size})
    customer.do("charge", "a", 60, subject="ann")
    require(customer.ask("charge", "b", 3000, subject="ann")["status"] == "denied", "no override")
    customer.change(plan="pro", anchor=stamp(now() - 1))
    require(customer.row("each", "/subjects/ann")["used"] == 60, "ann's counter did not carry over")
    got[customer.name] = (
        customer.ask("charge", "c", 3000, subject="ann")["status"],
        customer.ask("charge", "d", 30_000, subject="bob")["status"],
    )
verdict(
    f"after the upgrade, ann's 3,000 (her cap is 100) and bob's 30,000 (his is 50,000) got {got}",
    any(it != ("denied", "allowed") for it in got.values()),
)
