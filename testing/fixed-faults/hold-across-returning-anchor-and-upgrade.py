"""After a new anchor, an old hold's end changes the new limit's room (W4, P8).

On 0.6.0 two customers hold 400 of 1,000 and get the anchors B, C and B again. Then comes
the upgrade. One hold is released, and the other is committed at 1,000.
With CONTROL=1 the last anchor is a new one.
"""

import time

from harness import charge, eventually, require, tallyhall, verdict
from money_kit import Customer, plan, stamp
from operator_kit import CONTROL, log, process, start, url, wait
from upgrade_kit import OLD

start(0, launcher=OLD)
wait("live", 0)
require(tallyhall("init", "--single", "--url", url(0)).returncode == 0, "init failed")
wait("ready", 0)
plan("daily", 1000, "day")
began = int(time.time())
frees, overruns = Customer("frees", 1), Customer("overruns", 1)
for customer in (frees, overruns):
    customer.change(plan="daily", anchor=stamp(began - 3_600))
    customer.do("reserve", "h", 400, ttl_ms=900_000)
    for hours in (2, 3, 4 if CONTROL else 2):
        time.sleep(0.1)
        customer.change(anchor=stamp(began - hours * 3_600))
    require(customer.row()["limit"] == 600, "the hold was not taken over")
process[0].terminate()
process[0].wait()
start(0)
wait("ready", 0)
require(eventually(lambda: any("format 9" in line for line in log(0)), 30), "no format 8")
time.sleep(2)
frees.do("release", "h")
overruns.do("commit", "h", 1000)
got = [charge("frees", "next", 1000)["status"], charge("overruns", "next", 600)["status"]]
verdict(
    f"1,000 beside nothing is {got[0]}, and 600 beside 1,000 is {got[1]}",
    got != ["allowed", "denied"],
)
