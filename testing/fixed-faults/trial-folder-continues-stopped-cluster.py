"""After a reboot, a trial's folder that continues a stopped cluster counts whole, on every node.

The cluster stops, and copies of its folders are tried out under the same addresses. It then starts
again with node1's folder from the trial. The real folders are old copies of the trial's, so they
catch up, as docs/promises.md says. Nothing from before the trial may be lost.
Without a reboot, the boot notes show that two disks are old, so no range may answer.
"""

import shutil
import time

from fleet import audit, charge_all, limits, waits
from harness import SCRATCH, eventually, require, verdict
from recovery_kit import Machines

ALL = range(3)


def start_all():
    for node in ALL:
        fleet.start(node)
    fleet.wait_ready(*ALL)


def stop_and_keep(folder):
    time.sleep(2)
    fleet.kill(*ALL)
    for node in ALL:
        shutil.copytree(fleet.data(node), SCRATCH / f"{folder}{node}")


def try_out(name):
    """Returns the keys of the cluster and of its trial, with all stopped and two folders put back."""
    real = charge_all(f"real-{name}")
    stop_and_keep(f"real-{name}")
    start_all()
    tried = charge_all(f"trial-{name}")
    require(len(tried) == 24, "the trial does not decide")
    time.sleep(2)
    fleet.kill(*ALL)
    for node in (0, 2):
        fleet.put_back(node, SCRATCH / f"real-{name}{node}")
    return real | tried


fleet = Machines()
fleet.found(ALL)
limits()
keys = try_out("first")
fleet.power_off(*ALL)
start_all()
kept = [audit(keys, node)["kept"] for node in ALL]

keys = try_out("second")
for node in ALL:
    fleet.start(node)
advised = eventually(lambda: any("salvage" in wait for wait in waits(1)), 90)
found = audit(keys, 1, 8)
verdict(
    f"after a reboot, keys that count of 48 through each node: {kept}; "
    f"without one: {dict(found)}, and a salvage is advised: {advised}",
    kept != [48] * 3 or not advised or set(found) != {"out of reach"},
)
