"""An old copy of a disk is not trusted without a `vouch` of its own.

node2 is silent when node1 stops cleanly and its disk is copied. node0, which holds the seals, is cut
off and taken for lost. The other two start, are vouched for, and acknowledge charges. Both crash,
the cut heals, and node1 comes back on the copy. With CONTROL=1 the copy is made while node1 runs,
so it has no seal.
"""

import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, say
from harness import SCRATCH, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()
fleet.pause(2)
time.sleep(2)
require(len(charge_all("early")) == 24, "node0 and node1 do not decide")
if CONTROL:
    fleet.snapshot(1, SCRATCH / "old")
fleet.stop(1)
if not CONTROL:
    shutil.copytree(fleet.data(1), SCRATCH / "old")
fleet.isolate(0)
fleet.kill(2)
for node in (1, 2):
    fleet.start(node)
fleet.wait_live(1, 2)
time.sleep(6)
say("vouch:", follow_status(1, ["node0"], 20))
acknowledged = charge_all("job", 1)
require(len(acknowledged) == 24, "node1 and node2 do not decide")
fleet.kill(1, 2)
fleet.put_back(1, SCRATCH / "old")
fleet.isolate(0, "none")
fleet.start(1)
fleet.wait_live(1)
say("node1 is ready, with no second vouch:", fleet.ready(1, 15))
found = audit(acknowledged, 0, 5)
verdict(f"acknowledged charges: {dict(found)}", found["gone"])
