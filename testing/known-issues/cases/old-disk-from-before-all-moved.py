"""One old disk of three is rebuilt unaided.

node2's volume is copied, and the three nodes then get new addresses one at a time. node2 is lost,
and starts on the copy at yet another address. With CONTROL=1 node0 keeps its address.
"""

import shutil

from fleet import CONTROL, Fleet, audit, charge_all, limits
from harness import SCRATCH, verdict

fleet, slots = Fleet(), [0, 1, 2]
fleet.found(slots)
limits()
fleet.snapshot(2, SCRATCH / "snapshot")
for i in (1, 2) if CONTROL else (0, 1, 2):
    fleet.stop(i)
    shutil.move(fleet.data(i), fleet.data(i + 3))
    slots[i] = i + 3
    fleet.start(i + 3, name=f"node{i}", host=f"h{i}", seeds=slots)
    fleet.wait_ready(*slots)
acknowledged = charge_all("moved", 4)
fleet.kill(5)
place = slots[2] = 6
shutil.copytree(SCRATCH / "snapshot", fleet.data(place))
fleet.start(place, name="node2", host="h2", seeds=slots)
ready = fleet.ready(place, 90)
verdict(f"ready: {ready}; charges: {dict(audit(acknowledged, 4))}", not ready)
