"""`low_balance` comes once in each period with a size in which the balance is under `alert_below` (BL15).

Four idle split workspaces each spend 990 of 1,000, in the last second before their period ends. With CONTROL=1 they are not split.
"""

import time

from bills_kit import CONTROL, Customer, now, receive_alerts, stamp, start
from harness import eventually, require, verdict

start(leaps=False)
receive_alerts()
customers, ends = [Customer(f"c{i}") for i in range(4)], int(now()) + 40
for customer in customers:
    customer.limit(1000, anchor=stamp(ends - 3600), alert_below=100)
    if not CONTROL:
        customer.split(2)
    time.sleep(1.5)
require(now() < ends - 16, "too slow")
for i, customer in enumerate(customers):
    time.sleep(max(0, ends - 0.9 + i * 0.2 - now()))
    customer.do("charge", "work", 990)
require(now() < ends, "too slow")
require(eventually(lambda: all(it.alerts("final") for it in customers), 20), "no final alerts")
time.sleep(3)
told = sum(bool(it.alerts("low_balance")) for it in customers)
verdict(f"4 balances fell to 10, and {told} were told", told != 4)
