"""A new customer whose own range decides must be served while another range has no leader.

docs/failures.md: a range with most of its replicas goes on deciding. docs/plans.md: with a default
plan, "a sign-up needs no call at all". Of five nodes, two that hold the plans' range are killed.
Every first charge in a range that still decides must be allowed.
CONTROL=1 kills the two nodes that do not hold that range. Uses PORT to PORT + 29.
"""

from collections import Counter

from fleet import CONTROL, Fleet
from harness import at_once, charge, first_range, put, require, settle, verdict

fleet = Fleet()
fleet.found(range(5))
plan = {"default": True, "limits": {"t": {"limit": 1000, "period": "month"}}}
require(settle("PUT", "/v1/plans/free", plan)["status"] == "ok", "no plan")
holders = sorted(int(name[4:]) for name in first_range("%2Fplans")["replicas"])
require(len(holders) == 3, holders)
dead = [i for i in range(5) if i not in holders] if CONTROL else holders[:2]
by_range = {}
for workspace in (f"w{i}" for i in range(200)):
    found = first_range(workspace)
    if sum(int(name[4:]) in dead for name in found["replicas"]) < 2:
        by_range.setdefault(found["id"], []).append(workspace)
pairs = [names[:2] for names in by_range.values() if len(names) > 1][:12]
for old, _ in pairs:
    put(old, 1000)
fleet.kill(*dead)


def sign_up(pair):
    return [charge(name, "k", node=holders[2], seconds=15)["status"] for name in pair]


seen = Counter(new for old, new in at_once(sign_up, pairs, 12) if old == "allowed")
require(seen, "no range decides")
verdict(f"first charges in ranges that decide: {dict(seen)}", set(seen) != {"allowed"})
