"""A node that is upgraded beside nodes of 0.6.0 says what to do, harms nothing, and can go back.

Then all nodes are stopped and start on this release one after another, and every key is on record.
"""

import time

import harness
from harness import Nodes, at_once, eventually, is_healthy, put, require, settle, verdict
from upgrade_kit import OLD

NEW = harness.LAUNCHER
nodes = Nodes(3, flags=("--lanes=1", "--warm-up-seconds=0", "--io-threads=1"))
decided = {}


def restart(i, launcher):
    nodes.stop(i)
    harness.LAUNCHER = launcher
    nodes.start(i)


def charge(key):
    answer = harness.charge("w", key, node=1)
    require(answer["status"] == "allowed", f"{key}: {answer}")
    return answer["decided_at"]


def charge_more(name):
    decided.update({f"{name}{n}": charge(f"{name}{n}") for n in range(20)})


harness.LAUNCHER = OLD
nodes.start_all()
put("w", 1000, "lifetime")
charge_more("before")

restart(0, NEW)
advises = eventually(lambda: any("to 0.7.0 first" in line for line in nodes.log(0)), 60)
charge_more("beside")
time.sleep(5)
has_joined = is_healthy("ready", 0)
restart(0, OLD)
nodes.wait_ready()

nodes.stop(2)
charge_more("without the last")
at_once(nodes.stop, (0, 1), 2)
harness.LAUNCHER = NEW
for i in (2, 0, 1):
    nodes.start(i)
    time.sleep(4)
nodes.wait_ready()
changed = [key for key, decided_at in decided.items() if charge(key) != decided_at]
used = settle("GET", "/v1/workspaces/w/usage")["usage"][0]["used"]
verdict(
    f"advice: {bool(advises)}; joined 0.6.0: {has_joined}; changed: {changed}; used {used} of {len(decided)}",
    not advises or has_joined or changed or used != len(decided),
)
