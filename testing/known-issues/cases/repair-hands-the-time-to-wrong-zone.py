"""Five nodes run in zones a, a, a, b and c, and every range has one replica in each zone.
The node in c dies, and zone a's clocks leap 50 minutes. No decision may be stamped ahead, and a hold
of 40 minutes must keep its room. Refusing passes. CONTROL=1 leaves c running.
"""

import time

from clocks_kit import ClockedMachines
from fleet import CONTROL, ranges, say
from harness import charge, eventually, instant, put, require, settle, verdict
from recovery_kit import is_well

ZONES, ALL, A, B, C = "aaabc", range(5), range(3), 3, 4


def spread() -> set[str]:
    return {
        "".join(sorted(ZONES[int(name[-1])] for name in each["replicas"])) for each in ranges(B)
    }


nodes = ClockedMachines(5, "--lanes=1")
for i in ALL:
    nodes.start(i, seeds=list(ALL), founders=5, zone=ZONES[i])
nodes.wait_ready(*ALL)
require(eventually(lambda: is_well(ALL) and spread() == {"abc"}, 60), "the ranges are not spread")
put("acme", 100)
hold = {"workspace": "acme", "key": "hold", "amounts": {"t": 100}, "ttl_ms": 2_400_000}
require(settle("POST", "/v1/reserve", hold)["status"] == "allowed", "no hold")
time.sleep(3)

if not CONTROL:
    nodes.kill(C)
time.sleep(2)
for i in A:
    nodes.set_ahead(i, time_of_day=3000, monotonic=3000)
ahead, allowed, until = 0.0, 0, time.time() + 90
while time.time() < until and ahead < 3:
    time.sleep(6)
    answer = charge("acme", f"k{time.time()}", 100, node=B, seconds=1)
    if "decided_at" in answer:
        ahead = max(ahead, instant(answer["decided_at"]) - time.time())
    allowed += answer["status"] == "allowed"
    say(answer["status"], spread())
verdict(
    f"stamps were up to {ahead:.1f} s ahead; {allowed} charges took the hold's room",
    ahead > 1.5 or allowed,
)
