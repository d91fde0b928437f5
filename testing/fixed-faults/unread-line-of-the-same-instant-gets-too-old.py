"""A line that was never sent is billed however long it has waited (GW15).

The log's times are whole seconds, which the manual allows. bill-log stops in the middle of a second,
with 50 of its 100 lines read, and is started again 30 hours later. No line is older than one before it,
so all 100 must be billed. With CONTROL=1 the later 50 are of the next second.
"""

import json
import time

from edge_kit import CONTROL, bill_once, later, lines, one_node, rejected
from harness import SCRATCH, eventually, is_healthy, put, require, settle, usage, verdict

LOG, STATE = SCRATCH / "tallyhall.log", SCRATCH / "state"


def let_hours_pass(hours):
    require(
        settle("POST", "/v1/testing/skew", {"ms": hours * 3_600_000})["status"] == "ok", "no skew"
    )
    time.sleep(3)
    require(eventually(lambda: is_healthy("ready"), 60), "the node is not ready")


one_node("--max-clock-jump-hours=48")
put("acme", 10**9, "lifetime")
put("other", 10**9, "lifetime")
LOG.touch()
bill_once(LOG, STATE)
time.sleep(0.1)


def write(prefix, second):
    with LOG.open("a") as log:
        for line in lines(prefix, 50).splitlines():
            print(json.dumps(json.loads(line) | {"time": second}), file=log)


time.sleep(2)
second = int(time.time())
write("before", second)
bill_once(LOG, STATE)
write("after", second + CONTROL)
let_hours_pass(30)
bill_once(LOG, STATE, before=later(30))
billed, reasons = usage("acme")["used"], {it["why"].split(":")[0] for it in rejected(STATE)}
verdict(f"{billed} of 100 lines are billed; rejected as {reasons}", billed != 100)
