"""`low_balance` must come once after each change of size (BL15), so each needs a webhook-id of its own.

A prepaid customer runs low and is told. They take a plan with a size, and two periods later go back to prepaid,
with 10 left. A receiver drops an id that it has seen, as the manual tells it to. With CONTROL=1 the last size is 1, not 0.
"""

import time

from bills_kit import CONTROL, HOUR, Customer, leap_to, plan, receive_alerts, start
from harness import eventually, require, verdict

_, hour = start()
receive_alerts()
for name, size in (("prepaid", 0), ("monthly", 5000), ("tiny", 1)):
    plan(name, t={"limit": size, "period": "hour", "alert_below": 100})
acme = Customer("acme")
acme.limit(0)
acme.grant("payment-1", 1000)
acme.change(plan="prepaid")
acme.do("charge", "a", 990)
require(
    eventually(lambda: len(acme.alerts("low_balance")) == 1, 10), "the first alert did not come"
)
leap_to(hour + HOUR + 60)
acme.change(plan="monthly")
require(acme.row()["remaining"] > 1000, acme.row())
leap_to(hour + 3 * HOUR + 60)
acme.change(plan="tiny" if CONTROL else "prepaid")
left = acme.row()["remaining"]
require(left < 100, acme.row())
eventually(lambda: len(acme.alerts("low_balance")) == 2, 10)
time.sleep(1)
ids, posts = len(acme.alerts("low_balance")), len(acme.posts("low_balance"))
verdict(
    f"the balance fell below 100 twice, now to {left} after a change of size: {posts} posts, {ids} distinct ids",
    ids != 2,
)
