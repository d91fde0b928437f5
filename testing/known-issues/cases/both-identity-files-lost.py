"""A node starts again beside sound peers, whatever is left in its folder.

node1 is killed, and loses `node-1` and `node-2`. With CONTROL=1 it loses only the first.
"""

from fleet import CONTROL, Fleet, audit, charge_all, limits
from harness import require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()
acknowledged = charge_all("early")
require(len(acknowledged) == 24, "the cluster does not decide")
fleet.kill(1)
for name in ["node-1"] if CONTROL else ["node-1", "node-2"]:
    (fleet.data(1) / name).unlink()
fleet.start(1)
ready = fleet.ready(1, 60)
found = audit(acknowledged, 0, 10)
verdict(
    f"ready: {ready}; exit code: {fleet.process[1].poll()}; acknowledged charges: {dict(found)}",
    not ready or found["gone"],
)
