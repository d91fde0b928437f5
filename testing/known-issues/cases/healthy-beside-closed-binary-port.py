"""node2's binary port cannot be reached at the address that it advertises, as behind a firewall.
Either every node decides all calls, or status must not say healthy. CONTROL=1 leaves the port open.
"""

import time

import fleet
from fleet import CONTROL, charge_all, limits, status
from harness import PORT, spawn, verdict
from recovery_kit import Machines, is_well

nodes = Machines("--lanes=1")
if not CONTROL:
    # The node binds 127.0.0.1, so nothing listens at 127.0.0.2.
    closed = {f"--binary=127.0.0.1:{PORT + 12}": f"--binary=127.0.0.2:{PORT + 12}"}
    fleet.spawn = lambda words, **how: spawn([closed.get(word, word) for word in words], **how)
nodes.found(range(3))
limits(node=2)
time.sleep(20)
decided = [len(charge_all(f"k{i}", i, 15)) for i in range(3)]
verdict(
    f"of 24 workspaces, the nodes decide {decided}; status says {status().get('state')}",
    min(decided) < 24 and is_well(range(3)),
)
