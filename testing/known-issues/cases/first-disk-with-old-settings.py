"""The disk of a node from when it was alone does not decide keys again.

A cluster grows from one node to three. While the other two are frozen, the first comes back with
the disk and the settings that it had when it was alone. With CONTROL=1 it keeps its new seeds.
"""

import shutil

from fleet import CONTROL, WORKSPACES, Fleet, charge_all, limits, ranges
from harness import SCRATCH, eventually, require, verdict

fleet = Fleet()
fleet.start(0)
fleet.wait_ready(0)
limits()
fleet.stop(0)
shutil.copytree(fleet.data(0), SCRATCH / "alone")
for i in (1, 2, 0):
    fleet.start(i, seeds=[0, 1, 2])
fleet.wait_ready(0, 1, 2)
require(eventually(lambda: {len(r["replicas"]) for r in ranges()} == {3}, 90), "no growth")
first = charge_all("job")
require(len(first) == len(WORKSPACES), "not every charge was allowed")
fleet.kill(0)
fleet.put_back(0, SCRATCH / "alone")
fleet.pause(1, 2)
fleet.start(0, seeds=[0, 1, 2] if CONTROL else None)
fleet.wait_live(0)
fleet.ready(0, 10)
twice = sum(first[key] != at for key, at in charge_all("job", seconds=3).items())
verdict(f"{twice} of {len(first)} keys were decided again", twice)
