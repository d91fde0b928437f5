"""Five machines lose power. Two come back with clocks 40 days ahead, and two of the three right ones
boot 25 s late. Once all five run, the ranges with at most one wrong clock must decide, and keep their
limits. CONTROL=1 starts all five together.
"""

import itertools
import time

from clocks_kit import ClockedMachines
from fleet import CONTROL, WORKSPACES, charge_all, limits
from harness import first_range, require, verdict
from recovery_kit import wait_well

ALL = range(5)
nodes = ClockedMachines(5, "--lanes=1")
nodes.found(ALL)
limits(size=100)
wait_well(ALL)
time.sleep(5)
require(len(charge_all("first", amount=90)) == 24, "no first charges")
where = {w: {int(name[-1]) for name in first_range(w)["replicas"]} for w in WORKSPACES}
pairs = map(set, itertools.combinations(ALL, 2))
wrong = max(pairs, key=lambda pair: sum(pair <= replicas for replicas in where.values()))
right = sorted(set(ALL) - wrong)
mostly_wrong = [w for w in where if wrong <= where[w]]
mostly_right = [w for w in where if w not in mostly_wrong]
early = max(right, key=lambda i: sum(i in where[w] for w in mostly_wrong))

nodes.power_off(*ALL)
nodes.start(early)
for i in wrong:
    nodes.set_ahead(i, time_of_day=40 * 86_400)
    nodes.start(i)
if not CONTROL:
    nodes.wait_live(*wrong)
    time.sleep(20)
    charge_all("early", min(wrong), 5, 90, mostly_wrong)
for i in set(right) - {early}:
    nodes.start(i)
nodes.wait_live(*ALL)
time.sleep(10)
decided = charge_all("later", right[0], 30, 1, mostly_right)
over = charge_all("over", right[0], 3, 90, mostly_right)
verdict(
    f"of {len(mostly_right)} workspaces with most clocks right, {len(decided)} decide and {len(over)} pass their limit",
    len(decided) < len(mostly_right) or over,
)
