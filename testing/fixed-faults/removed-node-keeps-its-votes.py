"""`remove` forgets a node for good, and its replicas are rebuilt on a new one, also if its machine
comes back.

A node of three dies, and is removed. Its machine then restarts it, and a new node joins. Within 60
s every range must have three replicas on members, so that the next loss leaves `status` with no
unavailable range.

With CONTROL=1 the removed node stays down.
"""

import os
import time

from harness import PORT, Nodes, call, charge, end, eventually, is_healthy, put, require, verdict


class Four(Nodes):
    def port(self, kind, i):
        return PORT + 4 * ("http", "binary", "peer").index(kind) + i


nodes = Four(3, ("--warm-up-seconds=0",)).start_all()
put("w", 1000)
end(nodes.process[2])
time.sleep(5)
removed = eventually(
    lambda: call("POST", "/v1/admin/remove", {"node": "node2"})["status"] == "ok", 20
)
require(removed, "node2 was not removed")
if os.environ.get("CONTROL") != "1":
    nodes.start(2)
    require(
        eventually(lambda: any("was removed" in line for line in nodes.log(2)), 30),
        "node2 did not hear of it",
    )
nodes.start(3)
require(eventually(lambda: is_healthy("ready", 3), 30), "node3 did not join")
began = time.time()
whole = eventually(lambda: call("GET", "/v1/admin/status").get("state") == "healthy", 60)
status = call("GET", "/v1/admin/status")
print(
    f"after {time.time() - began:.0f} s: {status['state']}, {status['under_replicated']} of {status['ranges']} ranges short"
)
print("drain:", call("POST", "/v1/admin/drain", {"node": "node2"})["status"])
end(nodes.process[1])
time.sleep(10)
status = call("GET", "/v1/admin/status")
print(status["unavailable"][:1], "a charge:", charge("w", "k", seconds=5)["status"])
verdict(
    f"rebuilt: {whole}; after the next loss status counts {status['unavailable_ranges']} unavailable ranges",
    not whole,
)
