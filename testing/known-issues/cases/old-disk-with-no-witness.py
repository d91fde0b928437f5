"""Following `status` loses no acknowledged charge.

node0 is cut off, and node1's disk is copied. The other two decide more. All three nodes crash,
node2 for good, and node1 comes back on the copy. Only node2 has seen its newer disk, so `status`
advises a `vouch`. With CONTROL=1 node1 keeps its own disk.
"""

import time

from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, say
from harness import SCRATCH, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()
fleet.isolate(0)
fleet.snapshot(1, SCRATCH / "old")
acknowledged = charge_all("late", 1)
require(len(acknowledged) == 24, "two of three do not decide")
fleet.kill(0, 1, 2)
if not CONTROL:
    fleet.put_back(1, SCRATCH / "old")
for node in (0, 1):
    fleet.start(node)
for node in (0, 1):
    fleet.wait_live(node)
time.sleep(6)
say("vouch:", follow_status(0, ["node2"], 20))
found = audit(acknowledged, 0, 10)
verdict(f"acknowledged charges: {dict(found)}", found["gone"])
