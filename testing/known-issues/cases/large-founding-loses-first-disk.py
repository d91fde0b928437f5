"""Five founders form a cluster although their only seed loses its disk halfway.

The seed tells one founder the plan, while three are paused, and comes back empty. With
CONTROL=1 it keeps its disk.
"""

import time

from fleet import CONTROL, Fleet
from harness import call, eventually, is_healthy, require, verdict

SLOTS, PAUSED, TOLD = range(5), (1, 2, 3), 4

fleet = Fleet()
for slot in (0, *PAUSED):
    fleet.start(slot, seeds=[0], founders=len(SLOTS))
fleet.wait_live(0, *PAUSED)
time.sleep(2)
fleet.start(TOLD, seeds=[0], founders=len(SLOTS))
deadline = time.time() + 60
while not fleet.log(TOLD):
    require(time.time() < deadline, "the last founder did not start")
    time.sleep(0.002)
fleet.pause(*PAUSED)
while not fleet.log(0, "Founded") or "not joined" in call(
    "GET", "/v1/admin/status", node=TOLD, timeout=0.02
).get("message", ""):
    require(time.time() < deadline, "nothing was founded")
    time.sleep(0.002)
time.sleep(0.03)
fleet.kill(0)
if not CONTROL:
    fleet.put_back(0)
fleet.resume(*PAUSED)
fleet.start(0)
formed = eventually(lambda: all(is_healthy("ready", slot) for slot in SLOTS), 70)
verdict("the cluster formed" if formed else "no cluster has formed 70 s later", not formed)
