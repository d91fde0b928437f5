"""With a lost state folder and a new empty one, nothing is billed twice (GW13).

The proxy writes times that are 9 hours ahead, as one does that marks Tokyo's local time with Z. Its
100 lines are billed. 30 hours later the state folder is lost, and the log is still there.
With CONTROL=1 the times are right.
"""

import json
import time

from edge_kit import CONTROL, bill_once, later, lines
from harness import (
    SCRATCH,
    URL,
    charge,
    eventually,
    put,
    require,
    settle,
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
LOG.write_text(dated(lines("a", 100), 0 if CONTROL else 9 * 3600))
bill_once(LOG, STATE, before=clock())
require(usage("acme")["used"] == 100, "the lines were not billed")
let_hours_pass(30)
bill_once(LOG, SCRATCH / "new-state", before=clock())
billed = usage("acme")["used"]
verdict(f"100 lines are billed as {billed}", billed != 100)
