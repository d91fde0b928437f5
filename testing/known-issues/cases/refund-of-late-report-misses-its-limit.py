"""A refund "counts on every limit that the work counted on" (docs/refunds.md).

A hold expires under a trial plan, the customer moves to a plan whose limit has another name, and a
late report bills 500 there. Its refund must clear that bill. It goes to the trial's limit, which
billed nothing, so the invoices are 500 and -500. CONTROL=1 reports before the change of plan.
"""

import time

from harness import Nodes, settle
from money_kit import CONTROL, judge, plan


def story(customer):
    customer.change(plan="trial")
    customer.do("reserve", "stream", 500, ttl_ms=1000)
    time.sleep(2.2)
    if CONTROL:
        customer.do("report", "stream", 500, final=True)
    customer.change(plan="paid")
    customer.do("report", "stream", 500, final=True)
    customer.do("refund", "stream")
    bills = {row["name"]: row["used"] + row["overage"] - row["refunded"] for row in customer.rows()}
    return {name: bill for name, bill in bills.items() if bill}


Nodes(1).start_all()
settle(
    "PUT",
    "/v1/plans/trial",
    {"limits": {"trial": {"limit": 1000, "period": "month", "meter": "t"}}},
)
plan("paid", 1000)
judge(story, {})
