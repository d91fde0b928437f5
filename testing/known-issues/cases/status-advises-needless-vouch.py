"""One node of four dies, and its replicas are rebuilt unaided. Nothing else fails and no node
restarts. `status` prints a vouch only for a wait that needs one, so it must print none here.
CONTROL=1: no node dies.
"""

import collections
import time

from fleet import CONTROL, Fleet, audit, charge_all, limits, say, status
from harness import verdict

fleet = Fleet()
fleet.found(range(4))
limits()
acknowledged = charge_all("job")
if not CONTROL:
    fleet.kill(3)
advice, deadline = collections.Counter(), time.time() + 50
while time.time() < deadline:
    health = status()
    for kind in ("unavailable", "recovering"):
        advice.update(
            f"{kind}: {wait['waits_for']}" for wait in health.get(kind, []) if wait.get("vouch")
        )
    time.sleep(0.05)
say(
    dict(advice),
    "; in the end:",
    status().get("under_replicated"),
    "short of replicas;",
    dict(audit(acknowledged)),
)
verdict(f"vouches advised in a repair that needed none: {advice.total()}", advice)
