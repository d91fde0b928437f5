"""After a reboot, a trial's folder that continues a stopped cluster counts whole, on every node.

The cluster stops, and copies of its folders are tried out under the same addresses. It then starts
again with node1's folder from the trial. The real folders are old copies of the trial's, so they
catch up, as docs/promises.md says. Nothing from before the trial may be lost.
"""

import shutil
import time

from fleet import audit, charge_all, limits
from harness import SCRATCH, require, verdict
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


fleet = Machines()
fleet.found(ALL)
limits()
real = charge_all("real")
stop_and_keep("real")
start_all()
tried = charge_all("trial")
require(len(tried) == 24, "the trial does not decide")
stop_and_keep("trial")

for node in (0, 2):
    fleet.put_back(node, SCRATCH / f"real{node}")
fleet.power_off(*ALL)
start_all()
kept = [audit(real | tried, node)["kept"] for node in ALL]
verdict(f"keys that count, of 48, through each node: {kept}", kept != [48] * 3)
