"""`restore --limits` gives a workspace that the backup lacks the limits of the file, and no plan.

acme never had the default plan. It began after the backup; a salvage's lost stretch is the same.
CONTROL=1 has a plan that is not the default. PERIOD=year gives acme another period than the plan's.
"""

import os
import time

from harness import SCRATCH, require, tallyhall, usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, url

found((0,))
books = Books()
free = {"limits": {"t": {"limit": 100, "period": "month"}}, "default": not CONTROL}
must("PUT", "/v1/plans/free", free)
time.sleep(1.5)
backup()
time.sleep(1.5)
books.put("acme", "t", 10**6, os.environ.get("PERIOD", "month"))
for i in range(10):
    books.decide("charge", "acme", f"k{i}", {"t": 1000})
(SCRATCH / "limits.csv").write_text(tallyhall("limits", "export", "--url", url(0)).stdout)
kill(0)
empty((1,))
done = restore((1,), books.work, (), "--limits", SCRATCH / "limits.csv")
named = done.returncode == 2
if named:
    print(done.stderr[-600:])
    done = restore((1,), books.work, (), "--limits", SCRATCH / "limits.csv", "--accept-guesses")
require(done.returncode == 0, done.stderr)


def state():
    row = usage("acme", node=1)
    return (
        must("GET", "/v1/workspaces/acme", node=1)["plan"],
        row["limit"],
        row["used"],
        row["overage"],
    )


first = state()
free["limits"]["t"]["limit"] = 200
must("PUT", "/v1/plans/free", free, 1)
require(tallyhall("plans", "apply", "free", "--url", url(1)).returncode == 0, "no apply")
right = (None, 10**6, 10000, 0)
verdict(
    f"named: {named}; (plan, limit, used, overage) is {first}, and {state()} once the free plan is applied",
    state() != right,
)
