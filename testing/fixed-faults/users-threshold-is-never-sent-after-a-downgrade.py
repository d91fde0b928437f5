"""A user whose work reaches 80% and 100% of their limit must get both `threshold` alerts (BL14).

A user has used 700 of 1,000, and their workspace moves to a plan that gives each user 800.
The user then spends the last 100. The workspace's own limit goes through the same figures.
With CONTROL=1 the plan changes before the first charge.
"""

import time

from bills_kit import CONTROL, Customer, plan, receive_alerts, start
from harness import eventually, require, verdict

start()
receive_alerts()
for name, size in (("pro", 1000), ("basic", 800)):
    terms = {"limit": size, "period": "month", "meter": "t", "alert_at": [80, 100]}
    plan(name, t=terms, each={**terms, "per": "subject"})
told = {}
for customer in (Customer("whole"), Customer("split")):
    customer.change(plan="basic" if CONTROL else "pro")
    if customer.name == "split":
        customer.split()
    customer.do("charge", "a", 700, subject="ann")
    customer.change(plan="basic")
    customer.do("charge", "b", 100, subject="ann")
    row = customer.row("each", "/subjects/ann")
    require((row["used"], row["limit"]) == (800, 800), row)
    eventually(lambda: len(customer.alerts("threshold")) >= 4, 12)
    time.sleep(1)
    for whose in ("ann", None):
        percents = [
            it["percent"] for it in customer.alerts("threshold") if it.get("subject") == whose
        ]
        told[f"{customer.name}, {whose or 'workspace'}"] = sorted(percents)
verdict(
    f"at 800 of 800, the thresholds sent were {told}", any(it != [80, 100] for it in told.values())
)
