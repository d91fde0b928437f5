"""A cluster is down to two nodes, since its third died and was removed. A partition separates the
two. Through each, the operator runs every vouch that `status` advises for the loss of the other. No
range should fork; and once the partition heals, the fork must at least be noticed, with no
acknowledged charge silently gone. CONTROL=1: only node0's commands are run.
"""

import time

from fleet import (
    CONTROL,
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
from harness import at_once, eventually, is_healthy, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits(size=1000)
fleet.kill(2)
removed = eventually(
    lambda: call("POST", "/v1/admin/remove", {"node": "node2"})["status"] == "ok", 40
)
require(removed, "node2 was not removed")


def pairs():
    return [
        r for r in ranges() if sorted(r["replicas"]) == ["node0", "node1"] and not r["learners"]
    ]


eventually(lambda: len(pairs()) >= 8, 45)
say("ranges with two voters:", len(pairs()), "of", len(ranges()))
fleet.isolate(1)
time.sleep(5)
for i in (0,) if CONTROL else (0, 1):
    say(f"status through node{i}:", dict(waits(i)))
    say("vouch:", follow_status(i, [f"node{1 - i}"], 6))
sides = at_once(lambda i: charge_all("job", i, 5, 600), (0, 1), 2)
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
    f"keys decided twice: {twice} of 24; acknowledged charges through each node: {views}",
    twice or any(view.get("gone") for view in views),
)
