"""All three nodes are stopped, their folders copied, and the copies adopted and started at other
addresses. Then the originals start again, with the copies' addresses among their seeds, and
everyone can reach everyone. No key may be decided twice.

CONTROL=1: the copies have been stopped by then. SEEDS=old: the originals keep their seeds.
"""

import os
import shutil
import time

from fleet import CONTROL, Fleet, charge_all, limits, say, status
from harness import is_healthy, require, tallyhall, verdict

fleet = Fleet()
fleet.found(range(3))
limits(size=1000)
for i in range(3):
    fleet.process[i].terminate()
for i in range(3):
    fleet.process[i].wait()
    shutil.copytree(fleet.data(i), fleet.data(i + 3))
    adoption = tallyhall("adopt", "move", "--data", fleet.data(i + 3))
    require(adoption.returncode == 0, f"the adoption failed: {adoption.stderr}")
for i in range(3):
    fleet.start(i + 3, name=f"node{i}", seeds=range(6))
fleet.wait_ready(3, 4, 5)
first = charge_all("job", 3, amount=600)
require(len(first) == 24, "the moved cluster does not decide")
if CONTROL:
    fleet.kill(3, 4, 5)
    first = {}
for i in range(3):
    fleet.start(i, seeds=range(3 if os.environ.get("SEEDS") == "old" else 6))
ready = [fleet.ready(i, 25 if i == 0 else 5) for i in range(3)]
time.sleep(10)
twice = sum(first.get(key, at) != at for key, at in charge_all("job", 0, 5, 600).items())
say(
    "ready:",
    [is_healthy("ready", i) for i in range(6)],
    "status:",
    status(0).get("state"),
    status(3).get("state"),
)
say("logged:", [line for i in range(6) for line in fleet.log(i, "ERROR")[:1]])
verdict(f"originals that are ready: {sum(ready)} of 3; keys decided twice: {twice} of 24", twice)
