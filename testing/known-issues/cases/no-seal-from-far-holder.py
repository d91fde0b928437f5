"""A clean restart beside a dead node needs no vouch, also if the other node is far.

node2 is dead, and node0's messages take 1.5 s longer. node1 is stopped with SIGTERM and started
again. With CONTROL=1 they take 100 ms longer.
"""

import os
import time

from fleet import CONTROL, Fleet, charge_all, limits, say, status, waits
from harness import call, eventually, require, verdict

DELAY_MS = 100 if CONTROL else int(os.environ.get("DELAY_MS", 1500))

fleet = Fleet()
fleet.found(range(3))
limits()
require(call("POST", "/v1/testing/slow", {"delay_ms": DELAY_MS}, 0)["status"] == "ok", "no delay")
time.sleep(5)
fleet.kill(2)
require(len(charge_all("before", 1, 60)) == 24, "node0 and node1 do not decide")
fleet.stop(1)
fleet.start(1)
fleet.wait_live(1)
eventually(lambda: status(1).get("unavailable") == [], 35)
decided = charge_all("after", 1, 15)
say("status:", dict(waits(1)))
verdict(f"workspaces that decide after the restart: {len(decided)} of 24", len(decided) < 24)
