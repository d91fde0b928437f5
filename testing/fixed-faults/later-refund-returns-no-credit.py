"""A prepaid customer whose work is refunded must get their credit back, and only once.

One refund comes within its work's period, and one after it. For each, this follows
docs/invoices.md: it grants what the refund has not `returned`, and then sends both again.
"""

from money_kit import Customer, ending_in, judge
from operator_kit import found


def refund(customer: Customer, key: str) -> int:
    for _ in range(2):
        answer = customer.do("refund", key)
        if missing := answer["amounts"]["t"] - answer["returned"]["t"]:
            customer.grant(f"refund:{key}", missing)
    return int(customer.row()["remaining"])


def story(customer: Customer) -> tuple[int, int]:
    customer.limit(0, "minute", anchor=ending_in(25))
    customer.grant("payment", 100)
    customer.do("charge", "a", 70)
    customer.do("charge", "b", 30)
    in_time = refund(customer, "b")
    customer.next_period()
    return in_time, refund(customer, "a")


found([0])
judge(story, (30, 100))
