"""The only seed starts again beside sound peers, whatever is left in its folder.

node0 is killed, and loses `node-1` and `node-2`. With CONTROL=1 all three nodes are seeds.
"""

from fleet import CONTROL, Fleet, audit, charge_all, limits
from harness import require, verdict

fleet = Fleet()
for slot in range(3):
    fleet.start(slot, seeds=[0, 1, 2] if CONTROL else [0], founders=3)
fleet.wait_ready(0, 1, 2)
limits()
acknowledged = charge_all("early")
require(len(acknowledged) == 24, "the cluster does not decide")
fleet.kill(0)
for name in ("node-1", "node-2"):
    (fleet.data(0) / name).unlink()
fleet.start(0)
ready = fleet.ready(0, 60)
found = audit(acknowledged, 1, 10)
verdict(
    f"ready: {ready}; exit code: {fleet.process[0].poll()}; acknowledged charges: {dict(found)}",
    not ready or found["gone"],
)
