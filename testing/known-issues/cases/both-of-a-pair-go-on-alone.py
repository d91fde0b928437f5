"""At most one of a range's two voters goes on alone.

Two nodes grow to three. While the third is still a learner of some ranges, the link between the
first two fails, so that one of them cannot reach the directory. Both still reach the learner, and
`vouch --alone` is run for both within a second. With CONTROL=1 the commands are 5 s apart.
"""

import time

from fleet import CONTROL, Fleet, charge_all, ranges, say, status
from harness import at_once, call, eventually, put, require, verdict

PAIR = [0, 1]
# Enough for each range to have some.
WORKSPACES = [f"w{i}" for i in range(72)]
# How long a node waits for the directory, before it asks the learner instead.
PATIENCE_SECONDS = 0.5


class OneLink(Fleet):
    def apart(self, source, to):
        """Only the link between the slots that cut() names fails."""
        return {source, to} == self.side


def delay_node2(delay_ms):
    return call("POST", "/v1/testing/slow", {"delay_ms": delay_ms}, 2)["status"] == "ok"


def with_learner():
    return [
        found["id"]
        for found in ranges()
        if sorted(found["replicas"]) == ["node0", "node1"] and found["learners"]
    ]


def go_on_alone(order):
    node, range_id = order
    if CONTROL:
        time.sleep(5 * node)
    elif f"node{node}" == directory_leader:
        time.sleep(PATIENCE_SECONDS)
    vouch = {"node": f"node{node}", "range": range_id, "alone": True}
    return bool(call("POST", "/v1/admin/vouch", vouch, node).get("changed"))


fleet = OneLink(proxied=True)
fleet.found(PAIR)
at_once(lambda workspace: put(workspace, 1000), WORKSPACES, 8)
fleet.start(2, seeds=PAIR)
# A distant learner stays one for long enough.
require(eventually(lambda: delay_node2(600), 60), "node2 was not slowed")
require(eventually(with_learner, 60), "node2 became no learner")
time.sleep(0.4)
growing = with_learner()
fleet.cut(*PAIR)
# It now answers in time, but is late to tell either of what the other did.
require(delay_node2(200), "node2 was not sped up")
time.sleep(5)
directory_leader = status(2).get("directory_leader")
orders = [(node, range_id) for range_id in growing for node in PAIR]
require(orders, "node2 was promoted too soon")
went_on = dict(zip(orders, at_once(go_on_alone, orders, len(orders)), strict=True))
say("the directory's leader:", directory_leader, "went on alone:", went_on)
require(any(went_on.values()), "neither went on alone")
first, second = at_once(lambda node: charge_all("job", node, 3, 600, WORKSPACES), PAIR, 2)
twice = sum(first.get(key, at) != at for key, at in second.items())
verdict(f"keys decided twice: {twice} of {len(WORKSPACES)}", twice)
