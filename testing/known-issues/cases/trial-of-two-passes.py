"""A folder that ran in a trial of two of the three nodes changes none of the real cluster's answers.

node1 stops, and the folders are copied. The other two decide some keys. The copies of node0 and
node1 are tried out under the same addresses, with the vouch that status prints. The real cluster
starts again with node1's folder from the trial. With CONTROL=1 all three copies were in the trial.
With LATE=1 the real node0 and node2 are deciding again before that folder starts.
"""

import os
import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, ranges, say, waits
from harness import SCRATCH, call, eventually, is_healthy, require, verdict

ALL = range(3)
LATE = os.environ.get("LATE") == "1"
TRIED = ALL if CONTROL else (0, 1)


def start_from(*folders):
    for node, folder in enumerate(folders):
        fleet.put_back(node, SCRATCH / f"{folder}{node}")
        fleet.start(node)


def decide_and_keep(key, running):
    decided = charge_all(key)
    require(len(decided) == 24, f"no decisions of {key}")
    time.sleep(2)
    fleet.kill(*running)
    for node in running:
        shutil.copytree(fleet.data(node), SCRATCH / f"{key}{node}")
    return decided


fleet = Fleet()
fleet.found(ALL)
limits()
fleet.stop(1)
shutil.copytree(fleet.data(1), SCRATCH / "snapshot1")
for node in (0, 2):
    fleet.snapshot(node, SCRATCH / f"snapshot{node}")
time.sleep(2)
acknowledged = decide_and_keep("real", (0, 2))

start_from(*["snapshot" for _ in TRIED])
fleet.wait_live(*TRIED)
if not CONTROL:
    time.sleep(5)
    say("vouch in the trial:", follow_status(0, ["node2"], 25))
fleet.wait_ready(*TRIED)
tried = decide_and_keep("trial", TRIED)

if LATE:
    for node in (0, 2):
        fleet.put_back(node, SCRATCH / f"real{node}")
        fleet.start(node)
    fleet.wait_live(0, 2)
    time.sleep(4)
    follow_status(0, ["node1"], 20)
    fleet.wait_ready(0, 2)
    require(audit(acknowledged, 0, 10)["kept"] == 24, "the real cluster lacks its keys")
    fleet.put_back(1, SCRATCH / "trial1")
    fleet.start(1)
else:
    start_from("real", "trial", "real")
eventually(lambda: fleet.process[1].poll() is not None or is_healthy("ready", 1), 30)
time.sleep(4)
refused = fleet.process[1].poll() is not None
say("the trial's folder:", "refused" if refused else f"runs, ready: {is_healthy('ready', 1)}")
if refused:
    follow_status(0, ["node1"], 20)
elif LATE:
    # As the balancer, or a restart of another node, would do sooner or later.
    for found in ranges():
        move = {"range": found["id"], "from": found["leader"], "to": "node1", "leader_only": True}
        call("POST", "/v1/admin/move", move, timeout=2)
say("ready:", [is_healthy("ready", node) for node in ALL], dict(waits()))
found, foreign = audit(acknowledged, 0, 5), audit(tried, 0, 5)["kept"]
for node in ALL:
    say(node, fleet.log(node, "ERROR")[-2:], fleet.log(node, "old copy")[-1:])
verdict(
    f"acknowledged charges: {dict(found)}; keys of the trial that count as charged: {foreign} of 24",
    found["gone"] or foreign or found["out of reach"],
)
