"""The survivor of a cluster of two restarts unaided as soon as the other has been removed.

With CONTROL=1 it is stopped 5 s after the removal, and not at once.
"""

import time

from fleet import CONTROL, Fleet, limits
from harness import eventually, require, settle, verdict


def is_done(action):
    return settle("POST", f"/v1/admin/{action}", {"node": "node1"})["status"] == "ok"


fleet = Fleet()
fleet.found(range(2))
limits()
require(is_done("drain"), "node1 was not drained")
require(eventually(lambda: is_done("remove"), 60), "node1 was not removed")
time.sleep(5 if CONTROL else 0)
fleet.kill(1)
fleet.stop(0)
fleet.start(0, seeds=[0])
ready = fleet.ready(0, 70)
verdict(f"the survivor is ready: {ready}", not ready)
