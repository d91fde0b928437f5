"""A line that was never sent must be billed however long it has waited (GW15).

The cluster is shut down, so its port refuses every connection. 100 lines are logged, and `bill-log`
is stopped with SIGTERM, as by a reboot. Both come back 30 hours later.
With CONTROL=1 `bill-log` is stopped before the lines are logged.
"""

import time

from edge_kit import CONTROL, SMALL_HEAP, bill_log, bill_once, later, lines, one_node, rejected
from harness import SCRATCH, eventually, is_healthy, put, require, settle, spawn, usage, verdict

LOG, STATE = SCRATCH / "tallyhall.log", SCRATCH / "state"


def stop():
    require(follower.poll() is None, "the command ended by itself")
    follower.terminate()
    follower.wait()


nodes = one_node("--max-clock-jump-hours=48")
put("acme", 10**9, "lifetime")
LOG.touch()
follower = spawn(bill_log(LOG, STATE), env=SMALL_HEAP)
require(eventually((STATE / "progress.json").exists, 30), "the command did not start")
time.sleep(0.5)
LOG.write_text(lines("first", 1))
require(eventually(lambda: usage("acme")["used"] == 1, 30), "the first line was not billed")
time.sleep(1)

nodes.stop(0)
if CONTROL:
    stop()
with LOG.open("a") as log:
    log.write(lines("unsent", 100))
time.sleep(5)
if not CONTROL:
    stop()

nodes.start(0)
nodes.wait_ready()
require(settle("POST", "/v1/testing/skew", {"ms": 30 * 3_600_000})["status"] == "ok", "no skew")
time.sleep(3)
require(eventually(lambda: is_healthy("ready"), 60), "the node is not ready")
bill_once(LOG, STATE, before=later(30))
billed, reasons = usage("acme")["used"] - 1, {it["why"].split(":")[0] for it in rejected(STATE)}
verdict(
    f"{billed} of 100 lines that were never sent are billed; rejected as {reasons}", billed != 100
)
