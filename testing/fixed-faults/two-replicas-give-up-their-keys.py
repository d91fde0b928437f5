"""Right: acknowledged keys survive any crashes and the loss of one disk of three (P2, P3, BR2).

A replica that has no room for a whole copy beside its own records deletes those, because "a
majority without it has them". But one of that majority may have deleted its own in the same way,
and then caught up from a log. Here node0 and node1 are about 60% full, and node2 has plenty of
room. The nodes only crash and start again, and at the end node2 loses its disk.

CONTROL=1 gives node0 room for a second copy. Uses PORT to PORT + 29.
"""

import collections
import time

from core_kit import charge_thousands, checkpointed_at, read_until_checkpoint, record_bytes
from fleet import CONTROL, JAVA, Fleet, say
from harness import batch, charge, eventually, put, require, settle, split, verdict

A, B, C = 0, 1, 2
THOUSANDS = 430
# With other heaps, nodes cut their files at other keys, and take checkpoints at other times.
HEAPS = {A: "200m", B: "400m", C: "2g"}
fleet = Fleet("--lanes=1")


def start(node, heap=None, **settings):
    fleet.start(node, java=f"{JAVA} -Xmx{heap or HEAPS[node]}", **settings)


def refusals(node):
    return len(fleet.log(node, "no room for the records"))


for node in HEAPS:
    memory = 100 if node == C or (CONTROL and node == A) else 2
    start(node, seeds=[A, B, C], founders=3, **{"index-memory-mb": memory})
fleet.wait_ready(A, B, C)
put("acme", 10**9)
split("acme", 1, pin=True)
charge_thousands(["acme"], "k", THOUSANDS)
time.sleep(1)
require(settle("GET", "/v1/admin/status")["state"] == "healthy", "the cluster is not healthy")
say(f"{THOUSANDS},000 keys are acknowledged, and the cluster is healthy")

fleet.kill(B)
away_since = time.time()
read_until_checkpoint(fleet, "acme", [A], away_since + 1)
read_until_checkpoint(fleet, "acme", [A], time.time())
require(checkpointed_at(fleet, C) < away_since, "node2 has taken a checkpoint too")
fleet.kill(A, C)
# node2 is the last to come back. Frozen, it takes no time to start.
start(C)
fleet.wait_live(C)
fleet.pause(C)
start(A)
start(B)
require(eventually(lambda: refusals(B), 40), "node1 had room for a whole copy")
refused_at = time.time()
fleet.kill(A)
say("node1 came back behind, and gave up its records for a whole copy from node0, which crashed")

fleet.resume(C)
answer = charge("acme", "later", node=C, seconds=20)
require(answer["status"] == "allowed", f"node1 and node2 decide nothing: {answer}")
for number in range(5):
    charge("acme", f"later-{number}", node=C)
# It tries the copy again 5 s after the refusal.
eventually(lambda: record_bytes(fleet, B) < 2**20, refused_at + 4 - time.time())
fleet.kill(B)
say(f"node1 caught up from node2's log, and crashed with {record_bytes(fleet, B)} bytes of records")

fleet.kill(C)
restarted_at = time.time()
start(C, "200m")
require(
    eventually(lambda: checkpointed_at(fleet, C) > restarted_at, 30), "node2 took no checkpoint"
)
time.sleep(0.5)
fleet.kill(C)
start(C, "200m")
start(A)
if CONTROL:
    fleet.wait_ready(A)
else:
    require(eventually(lambda: refusals(A), 40), "node0 had room for a whole copy")
fleet.kill(C)
fleet.put_back(C)
say("node0 came back behind, and node2 has lost its disk")

# From here on, no node lacks room.
time.sleep(4)
fleet.stop(A)
for node in HEAPS:
    start(node, founders=None, **{"index-memory-mb": 100})
keys = [f"k-{number}-0" for number in range(0, THOUSANDS, 4)]
seen = collections.Counter()


def all_replay():
    seen.clear()
    for answer in batch("charge", "acme", keys, node=A, seconds=1, amounts={"t": 1}):
        seen["replayed" if answer.get("replayed") else answer["status"]] += 1
    return seen["replayed"] == len(keys)


kept = eventually(all_replay, 25)
say("status:", settle("GET", "/v1/admin/status")["unavailable"])
left = [record_bytes(fleet, node) for node in HEAPS]
verdict(
    f"acknowledged keys that are resent: {dict(seen)}; bytes of records on the nodes: {left}",
    not kept,
)
