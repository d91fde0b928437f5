"""Node1 stops cleanly and its disk is copied. node0, which holds its seals, is cut off; node1
starts and is vouched for, and it and node2 acknowledge charges. Then both crash, node1 comes
back on the copy, and the cut heals. With node2 down, the range should wait, as it does for any
other old disk. CONTROL=1: the copy is made while node1 runs, so it has no seal.
"""

import shutil
import time

from fleet import CONTROL, Fleet, audit, call, charge_all, follow_status, limits, ranges, say
from harness import SCRATCH, at_once, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()


def lead(r):
    return call(
        "POST",
        "/v1/admin/move",
        {"range": r["id"], "from": r["leader"], "to": "node0", "leader_only": True},
    )


at_once(lead, [r for r in ranges() if r["leader"] != "node0"], 4)
if CONTROL:
    fleet.snapshot(1, SCRATCH / "old")
fleet.stop(1)
if not CONTROL:
    shutil.copytree(fleet.data(1), SCRATCH / "old")
fleet.isolate(
    0
)  # A paused process would find node1's questions in its sockets; a machine that is cut off does not.
fleet.start(1)
fleet.wait_live(1)
time.sleep(5)
say("vouch:", follow_status(2, ["node0"], 20))
acknowledged = charge_all("job", 2)
require(len(acknowledged) == 24, "two of three do not decide")
fleet.kill(1, 2)
fleet.put_back(1, SCRATCH / "old")
fleet.isolate(0, "none")
fleet.start(1)
say("node1 is ready, with no second vouch:", fleet.ready(1, 15))
while_down = audit(acknowledged, 0, 5)
fleet.start(2)
time.sleep(15)
say(
    "exit codes:",
    [fleet.process[i].poll() for i in range(3)],
    fleet.log(2, "ERROR")[:1],
    fleet.log(2, "Error")[:1],
)
found = audit(acknowledged, 0, 10)
verdict(
    f"acknowledged charges while node2 is down: {dict(while_down)}; after its return: {dict(found)}",
    while_down["gone"] or found["gone"],
)
