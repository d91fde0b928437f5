"""A key that only a trial copy of the cluster has charged never counts in the real one.

The cluster stops, and copies of its folders are tried out under the same addresses. It then starts
again with node1's folder from the trial. With CONTROL=1 node1 has its own.
"""

import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, limits
from harness import SCRATCH, require, verdict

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


fleet = Fleet()
fleet.found(ALL)
limits()
stop_and_keep("real")
start_all()
tried = charge_all("trial")
require(len(tried) == 24, "the trial does not decide")
stop_and_keep("trial")

for node in ALL if CONTROL else (0, 2):
    fleet.put_back(node, SCRATCH / f"real{node}")
start_all()
foreign = audit(tried, 0, 10)["kept"]
verdict(f"keys of the trial that count as charged: {foreign} of 24", foreign)
