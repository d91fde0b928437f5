"""A folder with another history costs no acknowledged charge.

Snapshots of three nodes are tried out under the same addresses, and get ahead. One of those
folders later replaces node2's, while node1 restarts too. With CONTROL=1 node1 keeps running.
"""

import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, limits
from harness import SCRATCH, require, verdict

fleet, trio = Fleet(), range(3)


def restart():
    for i in trio:
        fleet.start(i)
    fleet.wait_ready(*trio)


fleet.found(trio)
limits()
fleet.kill(*trio)
for i in trio:
    shutil.copytree(fleet.data(i), SCRATCH / f"real{i}")
for turn in range(3):
    restart()
    charge_all(f"trial{turn}")
    time.sleep(1)
    fleet.kill(*trio)
shutil.copytree(fleet.data(2), SCRATCH / "trial")
for i in trio:
    fleet.put_back(i, SCRATCH / f"real{i}")
restart()
real = charge_all("real")
require(len(real) == 24, "no decisions")
time.sleep(2)
down = (2,) if CONTROL else (1, 2)
fleet.kill(*down)
fleet.put_back(2, SCRATCH / "trial")
for i in down:
    fleet.start(i)
time.sleep(25)
seen = audit(real, seconds=5)
verdict(f"acknowledged charges: {dict(seen)}", seen["kept"] != 24)
