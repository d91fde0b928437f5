"""A folder that ran in a trial changes none of the real cluster's answers.

node1 stops, and the folders are copied. The other two decide some keys, and the copies are tried
out under the same addresses. node1's folder from the trial is then put back.

By default only node0 and node1 were in the trial, the real node0 is lost, and the operator runs the
vouch that status prints. With CONTROL=1 node1 has its real folder. With WAY=restarts all are in
the trial, which is started 34 times while the real cluster is down; that takes six minutes.
"""

import os
import shutil
import time

from fleet import CONTROL, Fleet, audit, charge_all, follow_status, limits, say
from harness import SCRATCH, require, verdict

ALL = range(3)
WAY = os.environ.get("WAY", "vouched")
TRIED = (0, 1) if WAY == "vouched" else ALL
FOLDERS = {
    "vouched": {1: "snapshot" if CONTROL else "trial", 2: "real"},
    "restarts": {0: "real", 1: "trial", 2: "real"},
}[WAY]


def start_from(folders: dict[int, str]) -> None:
    for node, folder in folders.items():
        fleet.put_back(node, SCRATCH / f"{folder}{node}")
        fleet.start(node)
    fleet.wait_live(max(folders))
    time.sleep(6)
    lost = [f"node{node}" for node in ALL if fleet.process[node].poll() is not None]
    say("vouch:", follow_status(max(folders), lost, 45))


def decide_and_keep(key: str, running: tuple[int, ...] | range) -> dict[tuple[str, str], str]:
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
fleet.kill(1)
shutil.copytree(fleet.data(1), SCRATCH / "snapshot1")
for node in (0, 2):
    fleet.snapshot(node, SCRATCH / f"snapshot{node}")
time.sleep(2)
acknowledged = decide_and_keep("real", (0, 2))

start_from(dict.fromkeys(TRIED, "snapshot"))
for _ in range(33 if WAY == "restarts" else 0):
    time.sleep(1)
    fleet.kill(*ALL)
    for node in ALL:
        fleet.start(node)
    fleet.wait_ready(*ALL)
tried = decide_and_keep("trial", TRIED)

start_from(FOLDERS)
found, foreign = audit(acknowledged, 2, 10), audit(tried, 2, 10)["kept"]
verdict(
    f"acknowledged charges: {dict(found)}; keys of the trial that count as charged: {foreign} of 24",
    found["gone"] or foreign,
)
