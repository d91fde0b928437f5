"""After a split workspace's home gets a new leader, its usage reads and limit changes must be
answered again at once.

This is the smallest load found: one read. A workspace with plenty of budget is split 256 ways,
on three nodes that are 20 ms apart (DELAY_MS=10 each way). It is read, and rests for 2 s. Then
the leadership of its first range moves, as balancing, a restart or a failover would move it, and
it is read again, with resends.

Right: that read is answered within the 2 s for which a node tries a request. CONTROL=1 leaves
out the move.
"""

import os
import time

from harness import Cluster, batch, call, first_range, put, require, settle, split, usage, verdict

WAYS, DELAY_MS = int(os.environ.get("WAYS", 256)), int(os.environ.get("DELAY_MS", 10))
cluster = Cluster("512m", "--testing")
put("wide", 10**12)
split("wide", WAYS)
require(
    all(
        a["status"] == "allowed"
        for a in batch("charge", "wide", map(str, range(1000)), amounts={"t": 1})
    ),
    "no charges",
)
time.sleep(10)  # Balancing comes to rest.
usage("wide")
for node in range(3):
    require(
        settle("POST", "/v1/testing/slow", {"delay_ms": DELAY_MS}, node)["status"] == "ok",
        "no delay",
    )


def timed_read():
    sent, refusals = time.time(), 0
    while call("GET", "/v1/workspaces/wide/usage")["status"] != "ok" and time.time() - sent < 100:
        refusals += 1
    return time.time() - sent, refusals


timed_read()
before, _ = timed_read()
time.sleep(2)
if not os.environ.get("CONTROL"):
    home = first_range("wide")
    successor = next(name for name in home["replicas"] if name != home["leader"])
    move = {"range": home["id"], "from": home["leader"], "to": successor, "leader_only": True}
    require(settle("POST", "/v1/admin/move", move)["status"] == "ok", "the leadership did not move")
after, refusals = timed_read()
verdict(
    f"{WAYS} ways: a read took {before:.2f} s before, and {after:.2f} s after, with {refusals} tries unanswered",
    after > 2,
)
