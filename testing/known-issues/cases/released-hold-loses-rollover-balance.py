"""Credit that an open hold may still need moves on when that hold ends (docs/credits.md).

A customer has saved 3,000 by rollover, and the limit's rollover is then lowered to 500. A hold of
2,500 is open across a period's end and is released. The balance must equal that of a customer who
made no hold, but the 1,500 that the hold had covered is gone. CONTROL=1 releases before the end.
"""

import time

from harness import Nodes, at_once, require, verdict
from money_kit import CONTROL, Customer, ending_in


def story(customer):
    anchor = ending_in(8)
    customer.limit(3000, "minute", anchor=anchor, rollover=3000)
    customer.next_period()
    require(customer.left() == {"rollover": 3000}, "nothing rolled over")
    customer.limit(1000, "minute", anchor=anchor, rollover=500)
    if customer.name != "idle":
        customer.do("reserve", "stream", 2500, ttl_ms=600_000)
    if CONTROL:
        customer.do("release", "stream")
    customer.next_period()
    customer.do("release", "stream")
    time.sleep(2)
    return customer.left().get("rollover", 0)


Nodes(1).start_all()
idle, whole, split = at_once(
    story, [Customer("idle", 1), Customer("whole", 1), Customer("split", 3)], 3
)
verdict(
    f"with no work at all, the balance is {idle} without a hold, and {whole} and {split} after one",
    not idle == whole == split,
)
