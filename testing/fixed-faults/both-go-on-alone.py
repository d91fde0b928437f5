"""Ranges have two voters, since the node that was replacing their third died just before it could
vote. A partition separates the two. Through each, the operator runs every vouch that `status`
advises for the loss of the other. One side must decide, no range may fork, and no acknowledged
charge may be gone once the partition heals. CONTROL=1: the commands stop once one side has gone on.
"""

import time

from fleet import (
    CONTROL,
    WORKSPACES,
    Fleet,
    audit,
    call,
    charge_all,
    follow_status,
    limits,
    ranges,
    say,
    status,
    waits,
)
from harness import at_once, eventually, first_range, is_healthy, require, verdict


class OneLink(Fleet):
    def apart(self, source, to):
        """Only the link between the slots that cut() names fails."""
        return {source, to} == self.side


def pairs(learners=()):
    return [
        r
        for r in ranges()
        if sorted(r["replicas"]) == ["node0", "node1"] and r["learners"] == list(learners)
    ]


def order(path, body, node=0):
    done = eventually(lambda: call("POST", path, body, node)["status"] == "ok", 40)
    require(done, f"{path} was refused for {body}")


fleet = OneLink(proxied=True)
fleet.found(range(3))
limits(size=1000)
fleet.kill(2)
order("/v1/admin/remove", {"node": "node2"})
# A learner that cannot hear from every voter is not promoted.
fleet.cut(3, 1 if status()["directory_leader"] == "node0" else 0)
fleet.start(3, seeds=[0, 1])
eventually(lambda: len(pairs(["node3"])) >= 8, 45)
fleet.kill(3)
order("/v1/admin/remove", {"node": "node3"})
require(eventually(pairs, 45), f"no range has two voters: {ranges()}")
paired = {r["id"] for r in pairs()}
require(any(first_range(w)["id"] in paired for w in WORKSPACES), "no workspace is in such a range")
say("ranges with two voters:", len(pairs()), "of", len(ranges()))
fleet.isolate(1)
time.sleep(5)
answers = {}
for i in (0, 1):
    if CONTROL and answers:
        break
    say(f"status through node{i}:", dict(waits(i)))
    answers |= follow_status(i, [f"node{1 - i}"], 6)
    say("vouch:", answers)
require(any(answer.startswith("ok") for answer in answers), "neither went on alone")
sides = at_once(lambda i: charge_all("job", i, 30, 600), (0, 1), 2)
went_on = [answer for answer in answers if answer.startswith("ok") and "goes on" in answer]
twice = len(sides[0].keys() & sides[1].keys())
own = at_once(lambda i: charge_all(f"own{i}", i, 3, 100), (0, 1), 2)
fleet.isolate(1, "none")
time.sleep(15)
say(
    "exit codes:",
    [fleet.process[i].poll() for i in (0, 1)],
    fleet.log(0, "ERROR")[:2],
    fleet.log(1, "ERROR")[:2],
)
say(
    "status:",
    [status(i).get("state") for i in (0, 1)],
    "ready:",
    [is_healthy("ready", i) for i in (0, 1)],
)
views = [dict(audit({**own[0], **own[1]}, i, 5)) for i in (0, 1)]
verdict(
    f"sides that went on: {len(went_on)}; keys that each decided: {[len(side) for side in sides]}; keys decided twice: {twice} of 24; acknowledged charges through each node: {views}",
    not any(sides) or twice or len(went_on) > 1 or any(view.get("gone") for view in views),
)
