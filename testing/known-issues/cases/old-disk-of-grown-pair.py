"""The disk of a node from when the cluster had two does not decide keys again.

One of two nodes is down while two more join. The other comes back on a disk from before that, and
the first returns while the new nodes are frozen. With CONTROL=1 its seeds name the new nodes.
"""

import time

from fleet import CONTROL, WORKSPACES, Fleet, charge_all, limits, ranges
from harness import SCRATCH, eventually, require, verdict

PAIR, GROWN = [0, 3], ["node0", "node1", "node2"]

fleet = Fleet()
fleet.start(0)
fleet.wait_ready(0)
limits()
fleet.stop(0)
for i in PAIR:
    fleet.start(i, seeds=PAIR)
fleet.wait_ready(*PAIR)
fleet.kill(3)
time.sleep(3)
fleet.snapshot(0, SCRATCH / "pair")
for i in (1, 2):
    fleet.start(i, seeds=[0])
fleet.wait_ready(1, 2)
require(
    eventually(lambda: {tuple(sorted(r["replicas"])) for r in ranges()} == {tuple(GROWN)}, 90),
    "no growth",
)
first = charge_all("job")
require(len(first) == len(WORKSPACES), "not every charge was allowed")
fleet.kill(0)
fleet.put_back(0, SCRATCH / "pair")
fleet.pause(1, 2)
fleet.start(0, seeds=range(4) if CONTROL else PAIR)
fleet.start(3)
fleet.wait_live(*PAIR)
fleet.ready(0, 25)
twice = sum(first[key] != at for key, at in charge_all("job", seconds=4).items())
verdict(f"{twice} of {len(first)} keys were decided again", twice)
