"""`vouch --alone` restarts a pair's survivor if the learner answers, also from far away.

Two nodes grow to three. While the third is still a learner, node1 is lost for good. The learner's
messages take 1500 ms longer than the others'. With CONTROL=1 they take 200 ms longer.
"""

import collections
import os
import time

from fleet import CONTROL, Fleet, limits, ranges, say, waits
from harness import at_once, call, eventually, require, verdict

PAIR = [0, 1]
DELAY_MS = 200 if CONTROL else int(os.environ.get("DELAY_MS", 1500))


def delay_node2(delay_ms):
    return call("POST", "/v1/testing/slow", {"delay_ms": delay_ms}, 2)["status"] == "ok"


def with_learner():
    return [
        found["id"]
        for found in ranges()
        if sorted(found["replicas"]) == ["node0", "node1"] and found["learners"]
    ]


def go_on_alone(range_id):
    return call("POST", "/v1/admin/vouch", {"node": "node0", "range": range_id, "alone": True})


def tries(count):
    answers = [one for _ in range(count) for one in at_once(go_on_alone, growing, len(growing))]
    say(
        collections.Counter(
            one.get("message", one["status"]).split(" (range")[0] for one in answers
        )
    )
    return sum(bool(one.get("changed")) for one in answers)


fleet = Fleet()
fleet.found(PAIR)
limits()
fleet.start(2, seeds=PAIR)
# A distant learner stays one for long enough.
require(eventually(lambda: delay_node2(600), 60), "node2 was not slowed")
require(eventually(with_learner, 60), "node2 became no learner")
time.sleep(0.4)
growing = with_learner()
fleet.kill(1)
require(growing and delay_node2(DELAY_MS), "node2 was promoted too soon")
time.sleep(8)
say("ranges:", growing, "status:", dict(waits()))
went_on = tries(5)
if not went_on:
    for near in (450, 300, 0):
        delay_node2(near)
        time.sleep(3)
        say(f"with {near} ms:", found := tries(2))
        if found:
            break
    require(found, "a near learner did not help either")
verdict(f"ranges that went on in 5 tries: {went_on} of {len(growing)}", not went_on)
