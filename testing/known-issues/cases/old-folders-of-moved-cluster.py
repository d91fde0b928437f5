"""An original that starts after its folder has moved decides nothing.

All three nodes stop, move to other addresses by adoption, and decide some keys. The old folders are
then started while the moved nodes are cut off, and are called without the epoch. With CONTROL=1
nothing is cut off.
"""

import shutil
import time

from fleet import CONTROL, Fleet, charge_all, limits, say
from harness import at_once, require, tallyhall, verdict

OLD, MOVED = [0, 1, 2], [3, 4, 5]

fleet = Fleet()
fleet.found(OLD)
limits(size=1000)
at_once(fleet.stop, OLD, 3)
for old, moved in zip(OLD, MOVED, strict=True):
    shutil.copytree(fleet.data(old), fleet.data(moved))
    adoption = tallyhall("adopt", "move", "--data", fleet.data(moved))
    require(adoption.returncode == 0, f"the adoption failed: {adoption.stderr}")
    fleet.start(moved, name=f"node{old}", seeds=MOVED)
fleet.wait_ready(*MOVED)
first = charge_all("job", 3, amount=600)
require(len(first) == 24, "the moved cluster does not decide")
if not CONTROL:
    for moved in MOVED:
        fleet.isolate(moved)
for old in OLD:
    fleet.start(old)
say("an original is ready:", fleet.ready(0, 25))
time.sleep(10)
twice = sum(first[key] != at for key, at in charge_all("job", 0, 5, 600).items())
verdict(f"keys decided twice: {twice} of 24", twice)
