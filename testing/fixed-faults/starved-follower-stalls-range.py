"""One replica of a busy range dies, and the other follower gets to run for 30 ms every 2 s. The range should go on after
an election of up to six round trips, with two round trips for a call (testing/simulation/README.md), which makes 16 s.
No charge for over 22 s is wrong.

With CONTROL=1 the follower runs freely.
"""

import itertools
import threading
import time

from fleet import CONTROL
from harness import charge, first_range, put, require, verdict
from recovery_kit import Machines, wait_well


def keep_charging(caller):
    for number in itertools.count():
        if charge("acme", f"{caller}-{number}", node=leader, seconds=100)["status"] == "allowed":
            allowed_at.append(time.time())
        time.sleep(0.05)


nodes = Machines("--lanes=1")
nodes.found(range(3))
put("acme", 10**9)
wait_well(range(3))
home = first_range("acme")
leader = int(home["leader"][-1])
dead, starved = (i for i in range(3) if i != leader)
allowed_at = []
for each in range(10):
    threading.Thread(target=keep_charging, args=(each,), daemon=True).start()
time.sleep(15)
require(allowed_at, "no charge was allowed")
nodes.kill(dead)
end = time.time() + 55
while time.time() < end:
    if not CONTROL:
        nodes.pause(starved)
    time.sleep(2)
    nodes.resume(starved)
    time.sleep(0.03)
gap = max(
    later - earlier for earlier, later in itertools.pairwise(sorted([*allowed_at, time.time()]))
)
verdict(f"the longest time with no charge allowed was {gap:.1f} s", gap > 22)
