"""Volume snapshots of four running nodes start together, though a replica moved between them.

The last snapshot is of the node that took the replica, and it starts 20 s after the others.
With CONTROL=1 nothing moves, and all four are taken at one instant.
"""

import time

from fleet import CONTROL, Fleet, charge_all, limits, status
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
charge_all("before")
moving = first_range("w1")
early = [node for node in ALL if f"node{node}" in moving["replicas"]]
require(len(early) == 3, "the range is moving already")
(taker,) = set(ALL) - set(early)

if CONTROL:
    fleet.kill(*ALL)
for node in early:
    fleet.snapshot(node, SCRATCH / f"copy{node}")
if not CONTROL:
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
unready = sum(not is_healthy("ready", node) for node in ALL)
verdict(f"status is {status(early[0]).get('state')}; nodes that stay unready: {unready}", unready)
