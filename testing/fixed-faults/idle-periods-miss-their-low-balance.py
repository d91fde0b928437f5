"""`low_balance` is sent once in each period with a size, if the balance is under `alert_below` (BL15).

Three customers have 100 an hour and an `alert_below` of 500, and do no work. One has a change of plan waiting,
one has credit that expires, and one rolls over. The clock then leaps into the fifth hour. CONTROL=1 leaps hour by hour.
"""

import time

from bills_kit import CONTROL, HOUR, Customer, leap_to, plan, receive_alerts, stamp, start
from harness import verdict

_, hour = start()
receive_alerts()
terms = {"limit": 100, "period": "hour", "alert_below": 500}
plan("small", t=terms)
plan("large", t=terms | {"limit": 1000})
waiting, credit, rolling = customers = [Customer(it) for it in ("waiting", "credit", "rolling")]
waiting.change(plan="small")
waiting.change(**{"plan": "large", "from": stamp(hour + 3.5 * HOUR)})
credit.limit(100)
credit.grant("paid", 1000, hour + HOUR / 2)
credit.limit(100, alert_below=500)
rolling.limit(100, alert_below=500, rollover=150)
for hours in (0.75, 1.75, 2.75, 3.25, 4.25) if CONTROL else (4.25,):
    leap_to(hour + hours * HOUR)
    time.sleep(4)
time.sleep(8)
sent = {it.name: len(it.alerts("low_balance")) for it in customers}
verdict(f"the low balances sent are {sent}", sent != {"waiting": 4, "credit": 5, "rolling": 5})
