"""A running member has the charges. node0 is cut off for a few seconds, while a range is being
moved to node3, which so stays a learner. node1, node2 and node3 have the charges of that time.
node2 is lost, and node1 comes back on an old copy of its disk. The operator runs the vouch that
`status` prints. That is more than the manual covers, but node3 has told node1 of its longer log.

Right: the vouch is refused, or the charges are kept; the replicas agree afterwards; and no node
stops. CONTROL=1: node1 keeps its own disk. Uses 30 ports.
"""

import threading
import time

import harness
from fleet import CONTROL, Fleet, audit, call, charge_all, follow_status, say, waits
from harness import SCRATCH, eventually, put, require, settle, verdict


def first_range(workspace):
    return settle("GET", f"/v1/admin/ranges?workspace={workspace}", node=1)["ranges"][0]


fleet = Fleet()
fleet.found(range(3))
put("w", 10**6)
fleet.start(3, seeds=[0, 1])
fleet.wait_ready(3)


def move(source, to, **more):
    return call(
        "POST",
        "/v1/admin/move",
        {"range": first_range("w")["id"], "from": source, "to": to, **more},
        1,
        30,
    )


if "node3" in (replicas := first_range("w")["replicas"]):
    move("node3", min({"node0", "node1", "node2"} - set(replicas)))
require(
    eventually(lambda: sorted(first_range("w")["replicas"]) == ["node0", "node1", "node2"], 10),
    "not placed",
)
if first_range("w")["leader"] != "node1":
    move(first_range("w")["leader"], "node1", leader_only=True)
fleet.isolate(0)
threading.Thread(target=move, args=("node2", "node3"), daemon=True).start()
require(eventually(lambda: first_range("w")["learners"] == ["node3"], 20), "no learner")
time.sleep(2)
fleet.snapshot(1, SCRATCH / "old")
acknowledged = {}
for n in range(10):
    acknowledged |= charge_all(f"late{n}", 1, workspaces=["w"])
time.sleep(1)
found = first_range("w")
say("the range:", found["replicas"], "learners", found["learners"])
require(len(acknowledged) == 10 and found["learners"] == ["node3"], "node3 is no learner any more")
fleet.kill(1, 2)
if not CONTROL:
    fleet.put_back(1, SCRATCH / "old")
fleet.start(1)
fleet.isolate(0, "none")
fleet.wait_live(1)
time.sleep(6)
say("status:", dict(waits()))
say("vouch:", follow_status(0, ["node2"], 20))
afterwards = {}
for n in range(20):
    afterwards |= charge_all(f"after{n}", 0, workspaces=["w"])
kept = audit(acknowledged, 0, 10)
say(
    "node3 has a vote:",
    eventually(
        lambda: "node3" in first_range("w")["replicas"] or fleet.process[3].poll() is not None, 60
    ),
)
views = {}
for leader in ("node0", "node3"):
    if eventually(
        lambda: (
            first_range("w")["leader"] == leader
            or move(first_range("w")["leader"], leader, leader_only=True) is None
        ),
        15,
    ):
        views[leader] = (
            dict(audit(acknowledged, 0, 10)),
            dict(audit(afterwards, 0, 10)),
            harness.usage("w")["used"],
        )
        say(f"led by {leader}: charges before the vouch, charges after it, usage:", *views[leader])
stopped = {i: fleet.process[i].poll() for i in (0, 1, 3) if fleet.process[i].poll() is not None}
for i in stopped:
    say(*fleet.log(i, "rror")[-2:], sep="\n")
differ = len(views) == 2 and views["node0"] != views["node3"]
verdict(
    f"acknowledged charges: {dict(kept)}; the replicas disagree: {differ}; nodes that stopped: {stopped}",
    kept["gone"] or differ or stopped,
)
