"""A limit may have 1,000 credits with something left (docs/credits.md).

A prepaid customer on a lifetime limit buys and wholly spends 1,000 top-ups, so the list of grants is
empty. The next top-up must be granted, but it is invalid, and no period's end will ever clear that.
CONTROL=1 makes only 999 before it.
"""

from harness import Nodes, require, settle, verdict
from money_kit import CONTROL, Customer

Nodes(1).start_all()
customer = Customer("prepaid", 1)
customer.limit(0, "lifetime")
for i in range(999 if CONTROL else 1000):
    customer.grant(f"payment-{i}", 10)
    customer.do("charge", f"job-{i}", 10)
require(customer.left() == {}, "some credit is left")
credit = {"key": "next", "amount": 10, "expires_at": "never"}
answer = settle("POST", f"{customer.path}/limits/t/grants", credit)
verdict(
    f"with no credit left, a top-up gets {answer}",
    answer["status"] != "granted" or not customer.fits(10),
)
