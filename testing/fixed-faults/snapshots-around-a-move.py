"""Volume snapshots from different moments may not start, but never answer wrongly.

A replica moves between the snapshots, so most of that range's disks are old. The last snapshot is of
the node that took the replica, and it starts 20 s after the others. Each key from before all
snapshots must be kept or out of reach, and `status` may be healthy only if all are kept. A salvage
must then bring every one of them back. With CONTROL=1 nothing moves, and all must be kept without it.
"""

import time

from fleet import CONTROL, Fleet, audit, charge_all, limits, status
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
from runbook_kit import BACKUP, command, restore, url

ALL = range(4)

fleet = Fleet()
fleet.found(ALL)
limits()
before = charge_all("before")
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
state = status(early[0]).get("state")
found = audit(before, early[0], 8)
figures = f"status is {state}; earlier keys: {dict(found)}"
if CONTROL or state == "healthy" or not set(found) <= {"kept", "out of reach"}:
    verdict(figures, set(found) != {"kept"})

# A salvage refuses folders with different histories, and says to stop one side.
fleet.kill(taker)
salvage = command("backup", BACKUP, "--salvage", "--url", url(*early))
if salvage.returncode != 0:
    verdict(f"{figures}; the salvage failed: {salvage.stderr}", True)
fleet.kill(*early)
restore(fleet, len(ALL), "--accept-guesses")
salvaged = audit(before, len(ALL))
verdict(f"{figures}; after a salvage: {dict(salvaged)}", set(salvaged) != {"kept"})
