"""A range that a lossy vouch has stopped on release 0.8.0 goes on after the upgrade (P11).

A workspace with credit is split in two. A vouch takes its slice back to before some holds were
released. They are released again, which stops the range of its home. All nodes are then upgraded.
With CONTROL=1 the node that is vouched for keeps its current disk.
"""

import time

import fleet
from fleet import CONTROL, say, status
from harness import LAUNCHER, batch, charge, eventually, put, require, settle, usage, verdict
from release_kit import launcher_of
from runbook_kit import RewoundRange

KEYS = [f"hold-{i}" for i in range(12)]


def grant(key):
    credit = {"key": key, "amount": 1000, "expires_at": "never"}
    answer = settle("POST", "/v1/workspaces/w/limits/t/grants", credit, node=3)
    require(answer["status"] == "granted", f"no credit: {answer}")


def set_up():
    put("w", 100)
    grant("first")


def send(op, seconds=40, **fields):
    return [
        settle("POST", f"/v1/{op}", {"workspace": "w", "key": key, **fields}, 3, seconds)["status"]
        for key in KEYS
    ]


def has_stopped():
    return "has stopped" in str(status(3).get("unavailable"))


fleet.LAUNCHER = launcher_of("0.8.0", "9106b1f8")
cluster = RewoundRange(False, set_up)
cluster.hide()
require(set(send("reserve", amounts={"t": 50}, ttl_ms=3_600_000)) == {"allowed"}, "no holds")
grant("second")
time.sleep(1)
cluster.copy_disk()
require(set(send("release")) == {"released"}, "the holds were not released")
time.sleep(1)
say("vouches:", cluster.vouch(not CONTROL))
batch("release", "w", KEYS, node=3, seconds=3)
require(CONTROL or eventually(has_stopped, 20), "no range has stopped")

nodes = cluster.nodes
fleet.LAUNCHER = LAUNCHER
nodes.put_back(2)
for slot in (2, 0, 1, 3, 4):
    nodes.stop(slot)
    nodes.start(slot)
    nodes.wait_live(slot)
    nodes.ready(slot, 15)
if not eventually(lambda: not has_stopped(), 20):
    verdict(f"after the upgrade: {status(3)['unavailable']}", True)
time.sleep(10)
released = set(send("release"))
row = usage("w", node=3)
figures = (row["limit"], row["used"], row["held"])
answers = [charge("w", f"k{amount}", amount, node=3)["status"] for amount in (2101, 2100)]
verdict(
    f"releases get {released}; (limit, used, held) is {figures}; 2101 and 2100 get {answers}",
    (released, figures, answers) != ({"released"}, (2100, 0, 0), ["denied", "allowed"]),
)
