"""Credit that expires unspent is listed under `expired` for as long as its key is remembered (BL4, api/billing.md).

A customer's only credit expires with 800 left, and the list is read before and after that period's end.
A second customer's credit expires with its period, as in "valid until the end of the month".
With CONTROL=1 each also has 1 unit of credit that never expires.
"""

from bills_kit import CONTROL, HOUR, Customer, leap_to, start
from harness import require, verdict


def expired(customer):
    return {it["key"]: it["left"] for it in customer.get("/limits/t/grants").get("expired", [])}


_, hour = start()
ends = {"midway": hour + HOUR / 2, "with-its-period": hour + HOUR, "midway-split": hour + HOUR / 2}
customers = [Customer(name) for name in ends]
for customer in customers:
    customer.limit(0)
    if customer.name.endswith("split"):
        customer.split()
    customer.grant("promotion", 1000, ends[customer.name])
    if CONTROL:
        customer.grant("other", 1)
    customer.do("charge", "a", 200)
leap_to(hour + HOUR / 2 + 60)
require(
    expired(customers[0]) == {"promotion": 800}, f"before the period's end: {expired(customers[0])}"
)
leap_to(hour + HOUR + 60)
listed = {}
for customer in customers:
    row = customer.invoice(hour, hour + HOUR + 1)[0]
    require(row["credit_expired"] == 800, row)
    require(
        customer.grant("promotion", 1000, ends[customer.name]).get("replayed"),
        "its key is forgotten",
    )
    listed[customer.name] = expired(customer)
verdict(
    f"800 expired, and a minute after the period's end the lists have {listed}",
    any(it != {"promotion": 800} for it in listed.values()),
)
