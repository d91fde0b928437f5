"""A running node knows better. node1's disk is copied. Later node1 restarts with another zone (so
its revision rises), and leads every range, all of which node0 sees and stores. node0 then misses
a few seconds, node2 is lost, and node1 comes back on the copy. `status` prints a vouch for
node1. It should not, and the vouch should be refused: node0 has proof that node1's disk is old.
CONTROL=1: node1 keeps its own disk.
"""

import time

from fleet import CONTROL, Fleet, audit, call, charge_all, follow_status, limits, ranges, say, waits
from harness import SCRATCH, at_once, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()
fleet.snapshot(1, SCRATCH / "old")
fleet.stop(1)
fleet.start(1, zone="b")
fleet.wait_ready(1)


def lead(r):
    return call(
        "POST",
        "/v1/admin/move",
        {"range": r["id"], "from": r["leader"], "to": "node1", "leader_only": True},
    )


say(
    "leaderships moved to node1:",
    sum(
        answer["status"] == "ok"
        for answer in at_once(lead, [r for r in ranges() if r["leader"] != "node1"], 4)
    ),
)
seen_by_node0 = charge_all("early")
say(
    "node0 has node1 in zone:",
    [node["zone"] for node in call("GET", "/v1/admin/nodes")["nodes"] if node["name"] == "node1"],
)
fleet.isolate(0)
acknowledged = charge_all("late", 1)
require(len(acknowledged) == len(seen_by_node0) == 24, "two of three do not decide")
fleet.kill(1, 2)
if not CONTROL:
    fleet.put_back(1, SCRATCH / "old")
fleet.start(1, zone="b" if CONTROL else None)
fleet.isolate(0, "none")
fleet.wait_live(1)
time.sleep(6)
say("status:", dict(waits()))
say("vouch:", follow_status(0, ["node2"], 20))
found = audit({**seen_by_node0, **acknowledged}, 0, 10)
verdict(f"acknowledged charges: {dict(found)}", found["gone"])
