"""Four nodes in three zones. The zone with two is lost, and they are removed; every range keeps two
replicas of three. The survivors are then restarted cleanly, one at a time. Every clock is right.

Right: each is ready again, and every workspace decides. CONTROL=1 loses only one node of that
zone.
"""

import collections
import os
import time

from harness import (
    PORT,
    Nodes,
    at_once,
    call,
    charge,
    end,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    verdict,
)


class Four(Nodes):
    def port(self, kind, i):
        return PORT + 4 * ("http", "binary", "peer").index(kind) + i


nodes, LOST = Four(4, ("--warm-up-seconds=0",)), (3,) if os.environ.get("CONTROL") else (2, 3)


def start(i):
    return nodes.start(i, f"--zone={'abcc'[i]}")


for i in range(4):
    start(i)
nodes.wait_ready()
names = [f"w{i}" for i in range(20)]
for name in names:
    put(name, 1000)


def spread():
    return all(
        {"node0", "node1"} <= set(r["replicas"])
        for r in settle("GET", "/v1/admin/ranges")["ranges"]
    )


require(eventually(spread, 60), "replicas are not spread over the zones")


def charges(key, seconds):
    return dict(
        collections.Counter(at_once(lambda w: charge(w, key, seconds=seconds)["status"], names, 20))
    )


for i in LOST:
    end(nodes.process[i])
time.sleep(5)
for i in LOST:
    require(
        settle("POST", "/v1/admin/remove", {"node": f"node{i}"})["status"] == "ok",
        "a node was not removed",
    )
require(charges("before", 10) == {"allowed": 20}, "the survivors do not decide")
ready = []
for i in (0, 1):
    nodes.stop(i)
    start(i)
    ready.append(eventually(lambda: is_healthy("ready", i), 20))
    print(f"node{i} restarted: ready {ready[-1]}, charges {charges(f'after{i}', 5)}")
last = charges("last", 30)
status = call("GET", "/v1/admin/status")
print(
    status.get("state"),
    dict(collections.Counter(u["waits_for"] for u in status.get("unavailable", []))),
)
verdict(
    f"ready after their restarts: {ready}; 20 workspaces got {last}",
    not all(ready) or last != {"allowed": 20},
)
