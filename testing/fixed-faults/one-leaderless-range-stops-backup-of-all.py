"""A continuous backup lacks about ten seconds, "or more for a range that was unavailable"
(BK6, docs/backup.md). So ranges that go on deciding stay that fresh.

Two of five nodes die, and take one range's majority with them. Another workspace is charged for 30 s
more, and then the cluster is lost. With CONTROL=1 only one node dies.
"""

import time

from fleet import CONTROL, WORKSPACES, Fleet, limits, say
from harness import charge, require, settle, verdict
from recovery_kit import wait_well
from runbook_kit import ContinuousBackup, restore, workspace_ranges

nodes = Fleet("--lanes=1")
nodes.found(range(5))
limits()
wait_well(range(5))
backup = ContinuousBackup(range(5))
backup.catch_up()
homes = {w: {int(name[4:]) for name in workspace_ranges(w, 0)[0]["replicas"]} for w in WORKSPACES}
dead = sorted(homes["w0"])[:2]
alive = [i for i in range(5) if i not in dead]
workspace = next((w for w in WORKSPACES if len(homes[w] - set(dead)) >= 2), None)
require(workspace, "every range has lost its majority")
nodes.kill(*(dead[:1] if CONTROL else dead))
began, acknowledged = time.time(), {}
while time.time() < began + 30:
    key = f"k{len(acknowledged)}"
    answer = charge(workspace, key, node=alive[0])
    require(answer["status"] == "allowed", answer)
    acknowledged[key] = time.time()
    time.sleep(0.5)
say("the stated age:", backup.metric("age_seconds"))
lost_at = time.time()
backup.kill()
nodes.kill(*range(5))
restore(nodes, 5)
lost = [
    at
    for key, at in acknowledged.items()
    if settle("POST", "/v1/lookup", {"workspace": workspace, "key": key}, 5)["status"] != "found"
]
seconds = lost_at - min(lost, default=lost_at)
verdict(
    f"a range that was available lost {len(lost)} charges, of its last {seconds:.0f} s",
    seconds > 15,
)
