"""After a new anchor, an old hold's end changes the new limit's room (W4, P8).

On 0.6.0 two customers hold 400 of 1,000 and get a new anchor. Their old period ends, and then comes
the upgrade. One hold is released, and the other is committed at 1,000.
With CONTROL=1 the old period ends after the upgrade.
"""

import time

from harness import charge, eventually, require, tallyhall, verdict
from money_kit import Customer, plan, sleep_until, stamp
from operator_kit import CONTROL, log, process, start, url, wait
from upgrade_kit import OLD

start(0, launcher=OLD)
wait("live", 0)
require(tallyhall("init", "--single", "--url", url(0)).returncode == 0, "init failed")
wait("ready", 0)
plan("daily", 1000, "day")
old_end = int(time.time()) + (30 if CONTROL else 6)
frees, overruns = Customer("frees", 1), Customer("overruns", 1)
for customer in (frees, overruns):
    customer.change(plan="daily", anchor=stamp(old_end - 86_400))
    customer.do("reserve", "h", 400, ttl_ms=900_000)
    customer.change(anchor=stamp(old_end - 3_600))
    require(customer.row()["limit"] == 600, "the hold was not taken over")
if not CONTROL:
    sleep_until(old_end + 1)
process[0].terminate()
process[0].wait()
start(0)
wait("ready", 0)
require(eventually(lambda: any("format 9" in line for line in log(0)), 30), "no format 8")
time.sleep(2)
require(not CONTROL or time.time() < old_end, "the upgrade took too long")
sleep_until(old_end + 1)
frees.do("release", "h")
overruns.do("commit", "h", 1000)
got = [charge("frees", "next", 1000)["status"], charge("overruns", "next", 600)["status"]]
verdict(
    f"1,000 beside nothing is {got[0]}, and 600 beside 1,000 is {got[1]}",
    got != ["allowed", "denied"],
)
