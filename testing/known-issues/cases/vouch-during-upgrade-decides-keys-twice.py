"""After a vouch, an unknown key that was first sent before the reboot gets `too_old` (docs/failures.md).

During an upgrade, the last node on 0.6.0 is lost, and another reboots on an old disk. The operator
vouches, as `status` advises. Any answer but a second decision passes. CONTROL=1 upgrades all three.
"""

import collections
import time
from datetime import UTC, datetime

import fleet
from fleet import CONTROL, WORKSPACES, follow_status, limits, say
from harness import LAUNCHER, SCRATCH, at_once, require, settle, verdict
from recovery_kit import Machines, wait_well
from upgrade_kit import OLD


def charge_all(node):
    body = {"key": "k", "amounts": {"t": 1}, "first_sent_at": first_sent_at}
    return at_once(
        lambda w: settle("POST", "/v1/charge", {"workspace": w, **body}, node, 10, 6),
        WORKSPACES,
        24,
    )


nodes = Machines("--lanes=1")
fleet.LAUNCHER = OLD
nodes.found(range(3))
limits()
fleet.LAUNCHER = LAUNCHER
for i in range(3 if CONTROL else 2):
    nodes.stop(i)
    nodes.start(i)
    wait_well(range(3))
time.sleep(5)
nodes.isolate(0)
time.sleep(2)
nodes.snapshot(1, SCRATCH / "copy")
time.sleep(2)
first_sent_at = datetime.now(UTC).isoformat(timespec="milliseconds")
first = charge_all(2)
require(
    all(answer["status"] == "allowed" for answer in first), f"two nodes did not decide: {first[0]}"
)

nodes.power_off(1, 2)
nodes.put_back(1, SCRATCH / "copy")
nodes.isolate(0, "none")
nodes.start(1)
nodes.wait_live(1)
time.sleep(8)
say("vouches:", follow_status(0, ["node2"], 15))
outcomes = collections.Counter(
    again["status"]
    if "decided_at" not in again
    else "replayed"
    if again["decided_at"] == one["decided_at"]
    else "decided again"
    for one, again in zip(first, charge_all(0), strict=False)
)
verdict(f"24 keys resent: {dict(outcomes)}", outcomes["decided again"])
