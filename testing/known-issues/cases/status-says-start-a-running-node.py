"""node2 loses its disk and is started empty under its name, by the runbook; at the same time node1
crashes and restarts. Every machine runs. `status` says what each range waits for. It must not
tell the operator to start a node that runs, or one whose name nobody knows: by the runbook one
who finds the machine running must not vouch, and so the ranges stay down. CONTROL=1: node2 stays
down.
"""

import collections
import time

from fleet import CONTROL, Fleet, audit, call, charge_all, limits, say, status
from harness import verdict

fleet = Fleet()
fleet.found(range(3))
limits()
acknowledged = charge_all("job")
fleet.kill(1, 2)
fleet.put_back(2)
fleet.start(1)
if not CONTROL:
    fleet.start(2)
fleet.wait_live(*range(2 if CONTROL else 3))
time.sleep(12)
running = ["node0", "node1"] + ([] if CONTROL else ["node2"])
wrong = 0
for i in range(len(running)):
    health = status(i)
    wrong += sum(
        any(name in running or name.startswith("gone-") for name in wait["nodes"])
        and "start" in wait["waits_for"]
        for wait in health["unavailable"]
    )
    say(
        f"through node{i}: {health['nodes_up']} of {health['nodes']} up;",
        dict(collections.Counter(wait["waits_for"] for wait in health["unavailable"])),
    )
    say(
        "   nodes:",
        [(node["name"], node["state"]) for node in call("GET", "/v1/admin/nodes", node=i)["nodes"]],
    )
say(
    "vouch all the same:",
    call("POST", "/v1/admin/vouch", {"node": "node1"}).get("message", "")[:60],
    dict(audit(acknowledged)),
)
verdict(f"waits that say to start a node that runs, or has no name: {wrong}", wrong)
