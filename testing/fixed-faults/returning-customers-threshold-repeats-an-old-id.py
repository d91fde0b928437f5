"""A purged workspace counts as new, so its thresholds and denials must be told under ids of their own (LM18, BL14, BL16).

A customer reaches 80% of a monthly limit, is denied, and is purged. Four days later, in the same month, the name signs up again
and does the same. A receiver drops an id that it has seen. With CONTROL=1 the customer returns in the next month.
"""

import time
from datetime import UTC, datetime

from bills_kit import CONTROL, HOUR, Customer, leap_to, must, now, receive_alerts, start
from harness import eventually, require, settle, verdict

DAY = 24 * HOUR
start()
receive_alerts()
month = datetime.fromtimestamp(now() + 32 * DAY, UTC).replace(day=1, hour=1).timestamp()
leap_to(month)
acme = Customer("acme")


def live(life):
    acme.limit(1000, period="month", alert_at=[80])
    require(acme.row()["used"] == 0, "the workspace is not new")
    acme.do("charge", f"work{life}", 900)
    require(acme.ask("charge", f"more{life}", 900)["status"] == "denied", "not denied")
    eventually(
        lambda: min(len(acme.posts(kind)) for kind in ("threshold", "first_denial")) >= life, 10
    )


live(1)
must("ok", "DELETE", acme.path + "?purge=true")
for _ in range(4):
    leap_to(now() + DAY)
    time.sleep(1)
require(settle("GET", acme.path + "?include_deleted=true")["status"] == "not_found", "not purged")
if CONTROL:
    leap_to(month + 33 * DAY)
live(2)
ids = {kind: len(acme.alerts(kind)) for kind in ("threshold", "first_denial")}
verdict(
    f"two lives each reached 80% and were denied, under this many distinct ids: {ids}",
    set(ids.values()) != {2},
)
