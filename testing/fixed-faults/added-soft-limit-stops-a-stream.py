"""`"grown": false` may come only if the hold has ended or the room does not fit (API18).

A stream holds 100 of a limit of 1,000, and its meter then gets a soft limit too. The stream asks for 1,001
and for 900, in a whole workspace and a split one. With CONTROL=1 the soft limit is there from the start.
"""

from bills_kit import CONTROL, Customer, start
from harness import verdict

start()
answers = {}
for name in ("whole", "split"):
    customer = Customer(name)
    customer.limit(1000)
    if name == "split":
        customer.split()
    if CONTROL:
        customer.limit(50, name="included", soft=True)
    customer.do("reserve", "stream", 100, ttl_ms=600_000)
    customer.limit(50, name="included", soft=True)
    answers[name] = [
        customer.do("report", "stream", 9, hold={"t": it})["grown"] for it in (1001, 900)
    ]
verdict(f"the growths got {answers}", any(it != [False, True] for it in answers.values()))
