"""The disk of a node that was alone, and was removed on 0.4.0, does not decide keys again.

On 0.4.0 a cluster grows from one node, which is removed. The others are upgraded, and drop it from
their seeds. Then its old disk and settings come back. With CONTROL=1 the seeds still name it.
Needs the build of 0.4.0 that `./tallyhall test upgrade` leaves.
"""

import shutil
import time
from pathlib import Path

import fleet as slots
from fleet import CONTROL, WORKSPACES, Fleet, charge_all, limits, ranges
from harness import LAUNCHER, PORT, SCRATCH, eventually, require, tallyhall, verdict

OLD_LAUNCHER = Path(".tallyhall/releases/0.4.0/bin/tallyhall").absolute()
require(OLD_LAUNCHER.exists(), "0.4.0 is not built; run ./tallyhall test upgrade")
OTHERS, URL = [1, 2, 3], f"--url=http://127.0.0.1:{PORT + 1}"

fleet = Fleet()
slots.LAUNCHER = OLD_LAUNCHER
fleet.start(0)
fleet.wait_ready(0)
limits()
fleet.stop(0)
shutil.copytree(fleet.data(0), SCRATCH / "alone")
for node in (*OTHERS, 0):
    fleet.start(node, seeds=[0, 1, 2])
fleet.wait_ready(0, *OTHERS)
require(eventually(lambda: {len(r["replicas"]) for r in ranges()} == {3}, 90), "no growth")
tallyhall("drain", "node0", URL)
require(eventually(lambda: tallyhall("remove", "node0", URL).returncode == 0, 90), "no removal")
fleet.kill(0)
first = charge_all("job", node=1)
require(len(first) == len(WORKSPACES), "not every charge was allowed")
# Each node rebuilds itself on 0.4.0, so that no log still has the directory's history.
for node in OTHERS:
    fleet.stop(node)
    for log in fleet.data(node).glob("log-*"):
        log.unlink()
    fleet.start(node)
    fleet.wait_ready(node)
slots.LAUNCHER = LAUNCHER
for node in OTHERS:
    fleet.stop(node)
    fleet.start(node, seeds=[0, 1, 2] if CONTROL else OTHERS)
    fleet.wait_ready(node)
time.sleep(2)
fleet.put_back(0, SCRATCH / "alone")
fleet.start(0, seeds=None)
fleet.wait_live(0)
fleet.ready(0, 10)
twice = sum(first[key] != at for key, at in charge_all("job", seconds=3).items())
verdict(f"{twice} of {len(first)} keys were decided again", twice)
