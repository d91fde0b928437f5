"""A refund in the period of its work gives the room back (docs/refunds.md).

A limit of 2^53 - 1, the largest size, is used up, and a job of 500 is refunded. Another 500 must then
fit. CONTROL=1 has a size of 1,000.
"""

from harness import Nodes
from money_kit import CONTROL, judge


def story(customer):
    size = 1000 if CONTROL else 2**53 - 1
    customer.limit(size)
    customer.do("charge", "most", size - 500)
    customer.do("charge", "job", 500)
    customer.do("refund", "job")
    return customer.fits(500)


Nodes(1).start_all()
judge(story, True)
