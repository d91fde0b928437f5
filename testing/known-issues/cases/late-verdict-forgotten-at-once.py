"""Five nodes. A workspace is split two ways, and two of home's three nodes are down for 26 hours.
Charges in the other range that need home's budget stay `unknown`. When home is back they are
judged, and `lookup` first shows a decision. A backup runs, and they are resent, with each
replica leading in turn.

Right: a key replays for 24 hours after it was decided, so also half a minute after its first
answer. The hours pass by a leap of both clocks of all nodes while they are paused. Needs a C
compiler. CONTROL=1: the outage lasts 20 hours.
"""

import collections
import os
import signal
import time

from clocks import Machines
from harness import (
    SCRATCH,
    URL,
    at_once,
    call,
    charge,
    put,
    require,
    settle,
    split,
    tallyhall,
    usage,
    verdict,
)

HOURS = 20 if os.environ.get("CONTROL") else 26
nodes = Machines(5, java_options="-Xmx200m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC").start_all()
put("w", 6000, "lifetime")
split("w", 2, pin=True)


def ranges():
    return settle("GET", "/v1/admin/ranges?workspace=w")["ranges"]


WANTED = [{"node0", "node3", "node4"}, {"node0", "node1", "node2"}]
for _ in range(20):
    moves = [
        (r["id"], min(set(r["replicas"]) - wanted), min(wanted - set(r["replicas"])))
        for r, wanted in zip(ranges(), WANTED, strict=False)
        if wanted - set(r["replicas"])
    ]
    if not moves:
        break
    at_once(
        lambda move: call(
            "POST", "/v1/admin/move", dict(zip(("range", "from", "to"), move, strict=False))
        ),
        moves,
        2,
    )
    time.sleep(1)
require(not moves, "the replicas were not placed")
for i in (3, 4):
    nodes.stop(i)
time.sleep(2)
keys = [f"k{n}" for n in range(80)]
first = dict(
    zip(keys, at_once(lambda key: charge("w", key, 100, seconds=4), keys, 40), strict=False)
)
print(
    "during the outage:", dict(collections.Counter(answer["status"] for answer in first.values()))
)
for i in range(3):
    nodes.process[i].send_signal(signal.SIGSTOP)
for i in range(5):
    nodes.leap(i, HOURS * 3600)
for i in range(3):
    nodes.process[i].send_signal(signal.SIGCONT)
time.sleep(12)
waiting = [key for key in keys if first[key]["status"] != "allowed"]


def look(key):
    return call("POST", "/v1/lookup", {"workspace": "w", "key": key})["status"]


print(
    f"{HOURS} hours later, look-ups of the undecided:",
    dict(collections.Counter(at_once(look, waiting, 40))),
)
for i in (3, 4):
    nodes.start(i)
nodes.wait_ready()
time.sleep(3)
before = usage("w")["used"]
seen = dict(
    zip(
        waiting,
        at_once(
            lambda key: call("POST", "/v1/lookup", {"workspace": "w", "key": key}), waiting, 40
        ),
        strict=False,
    )
)
late = [key for key in waiting if seen[key].get("decision") == "allowed"]
charged = sum(answer["status"] == "allowed" for answer in first.values())
print(
    f"home is back: {before // 100} charges are billed, {charged} of them answered in the outage; look-ups find {len(late)} more"
)
require(late, "no claim was pending, or all were forgotten already")
print("a first answer:", seen[late[0]])
put("w", 10**6, "lifetime")
require(tallyhall("backup", SCRATCH / "backup", f"--url={URL}").returncode == 0, "no backup")
time.sleep(15)
for leader in sorted(
    ranges()[1]["replicas"]
):  # Only the replica that the backup read has moved its keys into files, where they expire.
    found = ranges()[1]
    if found["leader"] != leader:
        call(
            "POST",
            "/v1/admin/move",
            {"range": found["id"], "from": found["leader"], "to": leader, "leader_only": True},
        )
    again = [charge("w", key, 100) for key in late]
    print(f"its resend, led by {leader}:", again[0])
twice = (usage("w")["used"] - before) // 100
verdict(
    f"of {len(late)} keys that first showed a decision half a minute ago, charged twice: {twice}",
    twice,
)
