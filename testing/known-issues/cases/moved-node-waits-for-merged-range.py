"""One node of four is stopped for a move. While it is away, a workspace's ranges merge and another node's disk is
replaced and rebuilt. A used folder at a new address is ready once each of its ranges has a majority that stayed in place
(core/cluster.md). Every range has, but the node never becomes ready, since it waits for the voters of a range that is gone.

With CONTROL=1 nothing merges.
"""

import shutil

from fleet import CONTROL, audit, charge_all, limits, say, status
from harness import call, eventually, require, split, verdict
from recovery_kit import Machines, wait_well


def slices():
    return call("GET", "/v1/admin/ranges?workspace=w0", node=stays).get("ranges", [])


nodes = Machines("--lanes=1", "--merge-after-seconds=2")
nodes.found(range(4))
limits()
split("w0", 2)
wait_well(range(4))
confirmed = charge_all("k")
stays = 0
moves, replaced, stays = (int(name[-1]) for name in slices()[-1]["replicas"])
nodes.stop(moves)
require(
    eventually(
        lambda: status(stays).get("nodes_up") == 3 and status(stays).get("under_replicated") == 0,
        70,
    ),
    "the stopped node's replicas were not rebuilt",
)
if not CONTROL:
    call("POST", "/v1/admin/split", {"workspace": "w0", "ways": 1}, stays)
    require(eventually(lambda: len(slices()) == 1, 30), "the ranges did not merge")
nodes.power_off(replaced)
nodes.put_back(replaced)
nodes.start(replaced)
nodes.wait_ready(replaced)

shutil.move(nodes.data(moves), nodes.data(4))
nodes.start(4, name=f"node{moves}", seeds=[i for i in range(5) if i != moves])
ready = nodes.ready(4, 60)
say(*nodes.log(4, "CopyCheck")[-1:])
say("status:", {name: value for name, value in status(stays).items() if value})
found = audit(confirmed, stays)
verdict(
    f"ready within 60 s: {ready}; confirmed charges: {dict(found)}",
    not ready or found["kept"] < len(confirmed),
)
