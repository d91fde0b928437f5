"""Following `status` loses no acknowledged charge while an upgrade is unfinished.

Two of three nodes are upgraded from 0.4.0. node0's folder is copied, and node1 sees it decide more.
node1 is cut off for a moment, node2 is lost, and node0 comes back on the copy. With CONTROL=1
node2 is upgraded too. Needs the build of 0.4.0 that `./tallyhall test upgrade` leaves.
"""

import time
from pathlib import Path

import fleet as slots
from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, say
from harness import LAUNCHER, SCRATCH, eventually, require, verdict

OLD_LAUNCHER = Path(".tallyhall/releases/0.4.0/bin/tallyhall").absolute()
require(OLD_LAUNCHER.exists(), "0.4.0 is not built; run ./tallyhall test upgrade")

fleet = Fleet()
slots.LAUNCHER = OLD_LAUNCHER
fleet.found(range(3))
slots.LAUNCHER = LAUNCHER
limits()
for node in range(3 if CONTROL else 2):
    fleet.stop(node)
    fleet.start(node)
    fleet.wait_ready(node)
require(not CONTROL or eventually(lambda: fleet.log(0, "reads format 5"), 20), "no format 5")
time.sleep(2)
fleet.snapshot(0, SCRATCH / "copy")
acknowledged = charge_all("seen")
time.sleep(3)
fleet.isolate(1)
time.sleep(2)
acknowledged |= charge_all("unseen")
fleet.kill(0, 2)
fleet.put_back(0, SCRATCH / "copy")
fleet.isolate(1, "none")
fleet.start(0)
fleet.wait_live(0)
time.sleep(8)
say("vouch:", follow_status(1, ["node2"], 10))
found = audit(acknowledged, 1, 4)
verdict(f"acknowledged charges: {dict(found)}", found["gone"] or found["decided again"])
