"""A bill that is sent again within 23 hours counts once
(docs/streams.md). After a power cut one machine stays dead, and the operator runs the advised `vouch` for two sound
folders. Callers resend records that they first sent only after both nodes were running again, so that no lost disk can
have held them. Each must be billed. With CONTROL=1 the third machine comes back instead.
"""

import collections
import time
from datetime import UTC, datetime

from fleet import CONTROL, WORKSPACES, follow_status, limits, say
from harness import at_once, settle, usage, verdict
from recovery_kit import Machines, wait_well


def record_all(seconds):
    body = {"key": "job", "amounts": {"t": 100}, "first_sent_at": first_sent_at}
    answers = at_once(
        lambda w: settle("POST", "/v1/record", {"workspace": w, **body}, 0, seconds), WORKSPACES, 24
    )
    return dict(collections.Counter(answer["status"] for answer in answers))


nodes = Machines("--lanes=1")
nodes.found(range(3))
limits()
wait_well(range(3))
nodes.power_off(0, 1, 2)
nodes.start(0)
nodes.start(1)
nodes.wait_live(0, 1)
time.sleep(15)
first_sent_at = datetime.now(UTC).isoformat(timespec="milliseconds")
say("during the outage:", record_all(1))
if CONTROL:
    nodes.start(2)
else:
    say("vouches:", follow_status(0, ["node2"], 30))
answers = record_all(40)
billed = sum(usage(w)["used"] for w in WORKSPACES)
verdict(f"resent: {answers}; {billed} of 2400 billed", billed != 2400)
