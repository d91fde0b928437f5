"""An outage changes no order of events, and a threshold that is reached is sent (BL9, BL14).

A customer has used 400 of a credit of 1,000. A hold from the last period keeps all 500 of another.
The first credit expires, so the work is 100% of the limit, and 4 s later the hold expires and hands its 500 back.
The node is killed before both, and started after the period's end. With CONTROL=1 it keeps running.
"""

import time

from bills_kit import CONTROL, Customer, now, receive_alerts, stamp, start
from harness import end, eventually, require, verdict

nodes, _ = start(leaps=False)
receive_alerts()
acme, ends = Customer("acme"), int(now()) + 4
acme.limit(0, period="minute", anchor=stamp(ends - 60), alert_at=[100])
acme.grant("lasting", 500)
acme.do("reserve", "old", 500, ttl_ms=int((ends + 9 - now()) * 1000))
require(now() < ends, "too slow")
time.sleep(ends + 0.5 - now())
acme.grant("short", 1000, ends + 5)
acme.do("charge", "work", 400)
require(acme.row()["limit"] == 1000 and now() < ends + 4, "too slow")
if not CONTROL:
    end(nodes.process[0])
time.sleep(ends + 61 - now())
if not CONTROL:
    nodes.start_all()
require(eventually(lambda: len(acme.alerts("final")) == 2, 15), "no final alerts")
eventually(lambda: acme.alerts("threshold"), 5)
told = [it["percent"] for it in acme.alerts("threshold")]
verdict(f"the work was 400 of 400 for 4 s, and the thresholds sent were {told}", told != [100])
