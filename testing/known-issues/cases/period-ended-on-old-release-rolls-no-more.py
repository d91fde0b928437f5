"""What a hold frees rolls over while the balance has room, also if its period ended on 0.6.0.

A limit of 2,000 rolls over up to 900. Holds of 300 and 500 outlast the period, so 900 roll over and
300 lapse. After the upgrade the first commits 1,100, which calls 500 back. The second is released,
so the balance is 900 again. With CONTROL=1 the upgrade comes before the period ends.
"""

import time

from harness import eventually, require, verdict
from money_kit import CONTROL, Customer, ending_in
from operator_kit import log, wait
from upgrade_kit import found_old, upgrade


def finish_upgrade():
    upgrade()
    wait("ready", 0)
    require(eventually(lambda: any("format 7" in line for line in log(0)), 30), "no upgrade")
    time.sleep(2)


found_old()
if CONTROL:
    finish_upgrade()
acme = Customer("acme", 1)
acme.limit(2000, "minute", anchor=ending_in(5), rollover=900)
acme.do("reserve", "a", 300, ttl_ms=600_000)
acme.do("reserve", "b", 500, ttl_ms=600_000)
acme.next_period()
require(acme.left() == {"rollover": 900}, acme.left())
if not CONTROL:
    finish_upgrade()
acme.do("commit", "a", 1100)
acme.do("release", "b")
left = acme.left()
require(acme.row()["period_start"] == acme.start, "too slow")
verdict(f"the balance is {left}, and should be 900", left != {"rollover": 900})
