"""A folder from a trial is kept out although the other node of that trial has been replaced since.

The cluster is killed and its folders are copied. The copies of node0 and node1 are tried out, with
the vouch that status prints. The real cluster starts again and decides, and node0 gets an empty
disk. Then node1 starts on its folder from the trial. With CONTROL=1 node0 keeps its disk.
"""

import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, ranges, say, status
from harness import SCRATCH, call, eventually, require, verdict

ALL = range(3)


fleet = Fleet()
fleet.found(ALL)
limits()
time.sleep(2)
fleet.kill(*ALL)
for node in ALL:
    shutil.copytree(fleet.data(node), SCRATCH / f"real{node}")

for node in (0, 1):
    fleet.start(node)
fleet.wait_live(0, 1)
time.sleep(4)
follow_status(0, ["node2"], 25)
fleet.wait_ready(0, 1)
tried = charge_all("trial")
require(len(tried) == 24, "the trial does not decide")
time.sleep(2)
for k in range(3):
    charge_all(f"later{k}")
time.sleep(2)
fleet.kill(0, 1)
shutil.copytree(fleet.data(1), SCRATCH / "trial")

for node in ALL:
    fleet.put_back(node, SCRATCH / f"real{node}")
    fleet.start(node)
fleet.wait_ready(*ALL)
acknowledged = charge_all("real")
require(len(acknowledged) == 24, "the cluster does not decide")
time.sleep(2)
for key in ("more", "yet more"):
    acknowledged |= charge_all(key)
if not CONTROL:
    fleet.kill(0)
    fleet.put_back(0)
    fleet.start(0)
    fleet.wait_ready(0)
    time.sleep(8)
    require(eventually(lambda: status(2).get("state") == "healthy", 40), "no repair")
time.sleep(3)

fleet.kill(1)
fleet.put_back(1, SCRATCH / "trial")
fleet.start(1)
ready = fleet.ready(1, 60)
say("the trial's folder is ready:", ready, fleet.log(1, "histories"))
# As the balancer, or a restart of another node, would do sooner or later.
for found in ranges(2) if ready else ():
    move = {"range": found["id"], "from": found["leader"], "to": "node1", "leader_only": True}
    call("POST", "/v1/admin/move", move, 2, timeout=2)
time.sleep(1)
found, foreign = audit(acknowledged, 2, 5), audit(tried, 2, 5)["kept"]
verdict(
    f"acknowledged charges: {dict(found)}; keys of the trial that count as charged: {foreign} of {len(tried)}",
    found["gone"] or foreign,
)
