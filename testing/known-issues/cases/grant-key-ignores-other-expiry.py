"""A key that comes again with another call is a `mismatch` (api/http.md).

A grant that expires in an hour is sent again as one that never expires. That is answered `granted`,
though the credit still expires. CONTROL=1 changes the amount too.
"""

import time

from harness import Nodes, settle
from money_kit import CONTROL, judge


def story(customer):
    customer.limit(0)
    customer.grant("payment", 500, time.time() + 3600)
    other = {"key": "payment", "amount": 600 if CONTROL else 500, "expires_at": "never"}
    return settle("POST", f"{customer.path}/limits/t/grants", other)["status"]


Nodes(1).start_all()
judge(story, "mismatch")
