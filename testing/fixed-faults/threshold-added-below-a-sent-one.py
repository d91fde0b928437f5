"""`threshold` is sent once a period for each percentage that the work reaches (BL14).

A whole workspace, a split one and a user are at 85% with `alert_at` of 80, and then get 50 too.
CONTROL=1 has both from the start.
"""

import time

from bills_kit import CONTROL, Customer, receive_alerts, start
from harness import eventually, require, verdict

start()
receive_alerts()
pers = {"whole": "workspace", "split": "workspace", "user": "subject"}
customers = [Customer(name) for name in pers]
for customer in customers:
    customer.limit(1000, alert_at=[50, 80] if CONTROL else [80], per=pers[customer.name])
    if customer.name == "split":
        customer.split()
    customer.do("charge", "job", 850, subject="ann")
require(eventually(lambda: all(it.alerts("threshold") for it in customers), 20), "no alert at 80")
for customer in customers:
    customer.limit(1000, alert_at=[50, 80], per=pers[customer.name])
time.sleep(12)
sent = {it.name: sorted(alert["percent"] for alert in it.alerts("threshold")) for it in customers}
verdict(f"the thresholds sent are {sent}", any(it != [50, 80] for it in sent.values()))
