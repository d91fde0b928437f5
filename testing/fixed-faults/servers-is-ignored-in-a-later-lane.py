"""Right: after `split --servers 5` on five nodes, five nodes lead the workspace (OP3).

Nodes with nine cores or more have several lanes. Two such nodes join three others, and two
workspaces that lie in a second lane are split ahead of a launch. They stay on the first three.
On crowded cores an overloaded first lane can open the second, which hides this.

CONTROL=1 gives each node one lane. Uses PORT to PORT + 29.
"""

import time

from core_kit import leaders_of
from fleet import CONTROL, JAVA, Fleet
from harness import eventually, put, require, settle, split, verdict

SERVERS = 5
WORKSPACES = ["w2", "w4"]

fleet = Fleet(f"--lanes={1 if CONTROL else 2}")
fleet.found(range(3), java=f"{JAVA} -Xmx1100m")
for node in (3, 4):
    fleet.start(node, java=f"{JAVA} -Xmx1100m", seeds=[0, 1, 2])
fleet.wait_ready(3, 4)
time.sleep(6)
for workspace in WORKSPACES:
    put(workspace, 10**9)
    split(workspace, SERVERS, servers=SERVERS)

counts = {}


def all_are_spread():
    counts.update({workspace: len(leaders_of(workspace)) for workspace in WORKSPACES})
    return min(counts.values()) >= SERVERS


spread = eventually(all_are_spread, 45)
status = settle("GET", "/v1/admin/status")
require(status["nodes_up"] == SERVERS and not status["slow"], f"not all nodes are well: {status}")
verdict(
    f"servers that lead each workspace, of {SERVERS} ordered: {list(counts.values())}", not spread
)
