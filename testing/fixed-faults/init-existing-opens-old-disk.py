"""A node of 0.5.0 runs alone and its folder is copied. The cluster grows to three, is upgraded, and
decides 24 keys. Then that node starts on the copy while its peers are frozen, and the operator runs
`init --existing`. Both the node's seeds and its boot note show that this is no newest disk of a
lone node. No key may be decided again, and no confirmed charge may be gone.

With REBOOT=1 only the seeds show it. With CONTROL=1 the operator only waits.
"""

import collections
import os
import shutil
import time

import fleet
from fleet import CONTROL, audit, charge_all, limits, ranges, say, status, waits
from harness import LAUNCHER, SCRATCH, URL, eventually, is_healthy, require, tallyhall, verdict
from recovery_kit import Machines, wait_well
from release_kit import launcher_of

nodes = Machines()
fleet.LAUNCHER = launcher_of("0.5.0", "044e1b12")
fleet.Fleet.start(nodes, 0, seeds=[0], founders=1)
nodes.wait_ready(0)
limits()
nodes.stop(0)
shutil.copytree(nodes.data(0), SCRATCH / "copy")
for i in range(3):
    fleet.Fleet.start(nodes, i, seeds=[0, 1, 2], founders=None)
nodes.wait_ready(0, 1, 2)
require(
    eventually(lambda: all(len(each["replicas"]) == 3 for each in ranges()), 60), "it did not grow"
)
wait_well(range(3))
fleet.LAUNCHER = LAUNCHER
for i in range(3):
    nodes.stop(i)
for i in range(3):
    nodes.start(i, lanes=1)
wait_well(range(3))
confirmed = charge_all("k")
require(len(confirmed) == 24, "the charges failed")

(nodes.power_off if os.environ.get("REBOOT") == "1" else nodes.kill)(0)
nodes.pause(1, 2)
nodes.put_back(0, SCRATCH / "copy")
nodes.start(0)
nodes.wait_live(0)
time.sleep(6)
say(*nodes.log(0, "old copy"), dict(waits(0)))
if not CONTROL:
    done = tallyhall("init", "--existing", "--url", URL)
    say("init --existing:", done.returncode, (done.stdout + done.stderr).strip())
twice = sum(decided_at != confirmed[key] for key, decided_at in charge_all("k", seconds=10).items())
confirmed |= charge_all("later", seconds=2)
nodes.resume(1, 2)
time.sleep(15)
say(
    "after the peers' return, ready:",
    [is_healthy("ready", i) for i in range(3)],
    [status(i).get("state") for i in (0, 1)],
)
found = [audit(confirmed, i, 5) for i in (0, 1)]
gone = sum(found, collections.Counter())["gone"]
verdict(
    f"{twice} of 24 keys decided twice; through node0 {dict(found[0])}, through node1 {dict(found[1])}",
    twice or gone,
)
