"""A customer owes `used + overage - refunded - from_credit` (BL25), also on the row by which cli/README.md bills an ended lifetime limit.

A prepaid customer on a soft limit of size 0 buys 1,000 of credit and does 1,200 of work, so they owe 200. They then move to a monthly plan.
The old limit is a lifetime one, and is billed "from an export without --require-final". With CONTROL=1 it is an hourly one.
"""

import json

from bills_kit import CONTROL, HOUR, Customer, leap_to, plan, stamp, start
from harness import URL, require, tallyhall, verdict

_, hour = start()
plan("prepaid", t={"limit": 0, "period": "hour" if CONTROL else "lifetime", "soft": True})
plan("monthly", t={"limit": 5000, "period": "month"})
acme = Customer("acme")
acme.change(plan="prepaid")
acme.grant("payment", 1000)
acme.do("record", "job", 1200)
acme.change(plan="monthly")
leap_to(hour + 3 * HOUR)
done = tallyhall(
    "export",
    "--name",
    "t",
    "--json",
    "--url",
    URL,
    *(["--at", stamp(hour + 60)] if CONTROL else []),
)
require(done.returncode == 0, done.stderr)
(row,) = [it for it in json.loads(done.stdout)["usage"] if it["used"]]
owed = row["used"] + row["overage"] - row["refunded"] - (row.get("from_credit") or 0)
verdict(
    f"credit paid for 1,000 of 1,200, and by the exported row the customer owes {owed}", owed != 200
)
