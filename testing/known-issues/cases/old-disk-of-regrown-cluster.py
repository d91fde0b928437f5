"""The disk of a node from when its cluster had shrunk to it does not decide keys again.

Two founders shrink to one, two new nodes join, and its seeds are taken out. While the new ones are
frozen, it comes back with its disk from when it was alone. With CONTROL=1 it keeps its seeds.
"""

import shutil
import time

from fleet import CONTROL, WORKSPACES, Fleet, charge_all, limits, ranges
from harness import SCRATCH, eventually, require, settle, verdict


def has_replicas(count):
    return eventually(lambda: {len(r["replicas"]) for r in ranges()} == {count}, 60)


def is_done(action):
    return settle("POST", f"/v1/admin/{action}", {"node": "node1"})["status"] == "ok"


def restart(seeds):
    fleet.stop(0)
    fleet.start(0, seeds=seeds)
    fleet.wait_ready(0)


fleet = Fleet()
fleet.found(range(2))
limits()
require(is_done("drain"), "node1 was not drained")
require(eventually(lambda: is_done("remove"), 60), "node1 was not removed")
require(has_replicas(1), "node1 still has replicas")
time.sleep(5)
fleet.kill(1)
restart(None)
fleet.stop(0)
shutil.copytree(fleet.data(0), SCRATCH / "alone")
for i in (3, 4):
    fleet.start(i, seeds=[0, 3, 4])
fleet.start(0, seeds=[0, 3, 4])
fleet.wait_ready(0, 3, 4)
require(has_replicas(3), "no growth")
restart([0, 3, 4] if CONTROL else None)
first = charge_all("job")
require(len(first) == len(WORKSPACES), "not every charge was allowed")
fleet.kill(0)
fleet.put_back(0, SCRATCH / "alone")
fleet.pause(3, 4)
fleet.start(0)
fleet.wait_live(0)
fleet.ready(0, 10)
twice = sum(first[key] != at for key, at in charge_all("job", seconds=3).items())
verdict(f"{twice} of {len(first)} keys were decided again", twice)
