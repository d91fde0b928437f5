"""`"grown": false` may come only if the hold has ended or the room does not fit (API18).

A stream holds 100 of a soft limit of 1,000, which a change of plan then makes hard. The stream asks for 200,
for 1,001 and for 1,000, in a whole workspace and a split one. With CONTROL=1 the limit is hard from the start.
"""

from bills_kit import CONTROL, Customer, plan, start
from harness import verdict

start()
plan("paid", t={"limit": 1000, "period": "month", "soft": not CONTROL})
plan("free", t={"limit": 1000, "period": "month"})
answers = {}
for name in ("whole", "split"):
    customer = Customer(name)
    customer.change(plan="paid")
    if name == "split":
        customer.split()
    customer.do("reserve", "stream", 100, ttl_ms=600_000)
    customer.change(plan="free")
    answers[name] = [
        *(customer.do("report", "stream", 9, hold={"t": it})["grown"] for it in (200, 1001, 1000)),
        customer.ask("charge", "more", 1)["status"],
    ]
right = [True, False, True, "denied"]
verdict(f"the growths and a charge got {answers}", any(it != right for it in answers.values()))
