"""Three of five nodes share a machine, so every range has one replica there and two elsewhere. After a power cut its
clock is 40 days ahead. "A minority of a range's replicas may ... have wrong clocks" (docs/promises.md). Instead the
whole cluster follows that clock at once: a spent monthly limit admits as much again, and once the clock is put right
nothing is decided.

Refusing passes while the clock is wrong. With CONTROL=1 a machine with one node gets the wrong clock.
"""

import time

from fleet import CONTROL, ranges, say, status, waits
from harness import charge, eventually, put, require, settle, verdict
from recovery_kit import Machines, is_well, wait_well


def power_cut(clock):
    """The last machine takes a little longer to boot."""
    nodes.power_off(*range(5))
    for i in range(4):
        nodes.start(i, clock=clock if i in machine else None)
    nodes.wait_live(*range(4))
    time.sleep(3)
    nodes.start(4)
    nodes.wait_live(4)
    return eventually(lambda: is_well(range(5)), 35)


nodes = Machines("--lanes=1", "--max-clock-jump-hours=1")
for i, host in enumerate("aaabc"):
    nodes.start(i, seeds=list(range(5)), founders=5, host=host)
nodes.wait_ready(*range(5))
wait_well(range(5))
require(
    all({"node3", "node4"} <= set(each["replicas"]) for each in ranges()),
    "the ranges are not spread",
)
put("acme", 100)
first = charge("acme", "first", 60)
hold = {"workspace": "acme", "key": "hold", "amounts": {"t": 40}}
reserved = settle("POST", "/v1/reserve", {**hold, "ttl_ms": 3_600_000})
require(
    "decided_at" in first and "expires_at" in reserved,
    f"the limit was not spent: {first} {reserved}",
)

machine = [3] if CONTROL else [0, 1, 2]
say("healthy beside the wrong clock:", power_cut("+40d"), *nodes.log(4, "MajorityClock")[:2])
second = charge("acme", "second", 100, node=4, seconds=10)
say("100 more:", second["status"], second.get("decided_at"))
again = charge("acme", "first", 60, node=4, seconds=10)
say("the first key again:", again["status"], again.get("decided_at"), "for", first["decided_at"])
recovered = power_cut(None)
say("healthy with all clocks right:", recovered, status(4).get("state"), dict(waits(4)))
committed = settle("POST", "/v1/commit", hold, 4, 10)["status"]
wrong = (
    second["status"] == "allowed"
    or again.get("decided_at", first["decided_at"]) != first["decided_at"]
)
verdict(
    f"100 beyond the limit: {second['status']}; the hold's commit: {committed}",
    wrong or committed != "committed",
)
