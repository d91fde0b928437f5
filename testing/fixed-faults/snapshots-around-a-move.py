"""Volume snapshots from different moments may not start, but never answer wrongly.

A replica moves between the snapshots, so most of that range's disks are old. The last snapshot is of
the node that took the replica, and it starts 20 s after the others. Each key from before all
snapshots must be kept or out of reach, and `status` may be healthy only if all are kept.
"""

import time

from fleet import Fleet, audit, charge_all, limits, status
from harness import (
    SCRATCH,
    eventually,
    first_range,
    is_healthy,
    require,
    settle,
    tallyhall,
    verdict,
)

ALL = range(4)

fleet = Fleet()
fleet.found(ALL)
limits()
before = charge_all("before")
moving = first_range("w1")
early = [node for node in ALL if f"node{node}" in moving["replicas"]]
require(len(early) == 3, "the range is moving already")
(taker,) = set(ALL) - set(early)

for node in early:
    fleet.snapshot(node, SCRATCH / f"copy{node}")
move = {"range": moving["id"], "from": f"node{early[0]}", "to": f"node{taker}"}
require(settle("POST", "/v1/admin/move", move)["status"] == "ok", "the replica did not move")
charge_all("after")
fleet.snapshot(taker, SCRATCH / f"copy{taker}")
fleet.kill(*ALL)

for node in ALL:
    fleet.put_back(node, SCRATCH / f"copy{node}")
    adopted = tallyhall("adopt", "trial", "--data", fleet.data(node))
    require(adopted.returncode == 0, f"node{node} was not adopted: {adopted.stderr}")
for node in early:
    fleet.start(node)
time.sleep(20)
fleet.start(taker)

eventually(lambda: all(is_healthy("ready", node) for node in ALL), 60)
state = status(early[0]).get("state")
found = audit(before, early[0], 8)
allowed = {"kept"} if state == "healthy" else {"kept", "out of reach"}
verdict(f"status is {state}; earlier keys: {dict(found)}", not set(found) <= allowed)
