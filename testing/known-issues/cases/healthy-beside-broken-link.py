"""The link between node1 and node2 is cut, and both still reach node0. `status` "says `healthy` only when any one node or
zone may go", and an upgrade waits for that word before it restarts the next node (docs/operations.md). It says
`healthy`, and when node0 is stopped, no range decides.

With CONTROL=1 no link is cut.
"""

import time

from fleet import CONTROL, charge_all, limits, status
from harness import eventually, verdict
from recovery_kit import Machines, is_well, wait_well

nodes = Machines("--lanes=1", proxied=True)
nodes.found(range(3))
limits()
wait_well(range(3))
# A range that logs nothing has no follower that is behind.
time.sleep(15)
if not CONTROL:
    nodes.apart = lambda source, to: {source, to} == {1, 2}
time.sleep(10)
if not eventually(lambda: is_well(range(3)), 20):
    verdict(f"status is {status()}", CONTROL)
nodes.stop(0)
allowed = len(charge_all("k", 1, 10))
verdict(
    f"status was healthy and all nodes ready; without node0, {allowed} of 24 workspaces decide",
    allowed < 24,
)
