"""`final` is sent for every readable period, also for an empty one (BL17).

A limit with alerts is deleted in the middle of a period without work, and put again in a later one.
The invoice then has a final row for that period. With CONTROL=1 the period has 1 of work.
"""

import time

from bills_kit import CONTROL, HOUR, Customer, leap_to, must, receive_alerts, start
from harness import eventually, require, verdict

_, hour = start()
receive_alerts()
acme = Customer("acme")
acme.limit(1000, alert_at=[80])
if CONTROL:
    acme.do("charge", "a", 1)
leap_to(hour + HOUR / 2)
must("ok", "DELETE", acme.path + "/limits/t")
leap_to(hour + 1.5 * HOUR)
time.sleep(2)
acme.limit(1000, alert_at=[80])
leap_to(hour + 2.5 * HOUR)
rows = acme.invoice(hour, hour + 2 * HOUR + 1)
require(len(rows) == 2 and all(row["final"] for row in rows), rows)
eventually(lambda: len(acme.alerts("final")) == 2, 10)
verdict(
    f"the invoice has 2 final rows, and {len(acme.alerts('final'))} were told",
    len(acme.alerts("final")) != 2,
)
