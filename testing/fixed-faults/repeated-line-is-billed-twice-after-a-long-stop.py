"""A repeated line is billed once (GW12), through restarts and outages (GW11).

A log has 1,000 lines of acme, 100,000 of another workspace, and then acme's 1,000 again, as when a
shipper repeats a block. bill-log gets SIGTERM while it catches up, and is started again 30 hours later.
acme must be billed 1,000. With CONTROL=1 it is started again after one hour.
"""

import json
import os
import signal
import time

from edge_kit import CONTROL, SMALL_HEAP, bill_log, bill_once, later, lines
from harness import (
    SCRATCH,
    URL,
    charge,
    eventually,
    put,
    require,
    settle,
    spawn,
    tallyhall,
    usage,
    verdict,
)

from purge_kit import Cluster

LOG, STATE = SCRATCH / "tallyhall.log", SCRATCH / "state"


def clock():
    """What goes before a command, to give it the time of the cluster."""
    return later(f"{cluster.ahead / 3600:.5f}")


def dated(text, ahead=0):
    now = {"time": f"{time.time() + cluster.ahead + ahead:.3f}"}
    return "".join(json.dumps(json.loads(line) | now) + "\n" for line in text.splitlines())


def let_hours_pass(hours):
    charge("other", "probe")
    cluster.pass_time(1500)
    # A backup writes the records in memory to a file, as a busy node does by itself.
    require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
    cluster.pass_time(hours * 3600 - 1500)
    probe = {"workspace": "other", "key": "probe"}

    def is_gone():
        return settle("POST", "/v1/lookup", probe)["status"] == "not_found"

    require(hours < 24 or eventually(is_gone, 30), "the old keys are still remembered")


cluster = Cluster()
put("acme", 10**9, "lifetime")
LOG.touch()
bill_once(LOG, STATE, before=clock())
time.sleep(0.5)
block = dated(lines("acme", 1000))
LOG.write_text(block + dated(lines("other", 100_000, "other")) + block)
follower = spawn([*clock(), *bill_log(LOG, STATE)], env=SMALL_HEAP, start_new_session=True)
try:
    require(
        eventually(lambda: usage("acme")["used"] == 1000, 90), "the first lines were not billed"
    )
finally:
    os.killpg(follower.pid, signal.SIGTERM)
time.sleep(3)
require(usage("other")["used"] < 80_000, "the command had nearly caught up")
let_hours_pass(1 if CONTROL else 30)
bill_once(LOG, STATE, before=clock())
billed = usage("acme")["used"]
verdict(f"acme's 1,000 lines are billed as {billed}", billed != 1000)
