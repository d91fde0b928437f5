"""No vouch gives a range keys that a split has taken from it (P1).

A disk of a workspace's slice is copied, and the slice then splits. A vouch for that copy would
bring back the slice's old bounds beside its child. With CONTROL=1 the node keeps its current disk.
"""

import time

from fleet import CONTROL, follow_status, say
from harness import SCRATCH, call, put, require, settle, verdict
from runbook_kit import RewoundRange, workspace_ranges

cluster = RewoundRange(False, lambda: put("w", 1000))
cluster.hide()
cluster.copy_disk()
parent = workspace_ranges("w", 3)[1]["id"]
settle("POST", "/v1/admin/split", {"workspace": "w", "ways": 4, "pin": True}, 3, 30)
require(len(workspace_ranges("w", 3)) == 4, "the slice did not split")

nodes = cluster.nodes
nodes.power_off(0, 2)
if not CONTROL:
    nodes.put_back(0, SCRATCH / "old")
nodes.apart = lambda one, other: False
nodes.start(0)
nodes.start(1)
nodes.wait_live(0, 1)
time.sleep(10)
say("vouches:", follow_status(3, ["node2"], 20))


def vouch(name):
    body = {"node": name, "range": parent, "accept_loss": True}
    return call("POST", "/v1/admin/vouch", body, 3).get("message", "")


answers = [vouch("node0"), vouch("node1")]
is_refused = all("have missed a split" in answer for answer in answers)
verdict(f"further vouches for the slice get {answers}", is_refused == bool(CONTROL))
