"""A hold that is released gives its room back, also if the anchor changed while it was open.

P8 in docs/promises.md: denied means that the amount does not fit beside usage, overage and open
holds. docs/plans.md takes a hold off the new limit, but only so that nothing is spent twice.
CONTROL=1 releases the hold before the anchor changes.
"""

import os
import time

from harness import Cluster, charge, require, settle, usage, verdict

Cluster("200m")
hold = {"workspace": "w", "key": "h"}
last = [
    ("PUT", "/v1/workspaces/w", {"anchor": "2026-01-05T00:00:00Z"}),
    ("POST", "/v1/release", hold),
]
for step in [
    ("PUT", "/v1/plans/p", {"limits": {"t": {"limit": 1000, "period": "month"}}}),
    ("PUT", "/v1/workspaces/w", {"plan": "p"}),
    ("POST", "/v1/reserve", {**hold, "amounts": {"t": 1000}}),
    *(last[::-1] if os.environ.get("CONTROL") == "1" else last),
]:
    answer = settle(*step)
    require(answer["status"] in ("ok", "allowed", "released"), answer)
time.sleep(3)
status, now = charge("w", "k")["status"], usage("w")
verdict(
    f"with nothing spent or held, a charge of 1 is {status}; limit {now['limit']}",
    status != "allowed",
)
