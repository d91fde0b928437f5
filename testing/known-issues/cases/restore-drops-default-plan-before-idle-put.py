"""After a restore every limit is as the logs left it, or else is named (cli/restore.md, R6).

The default plan's limit has an option (rollover). A new customer's first charge brings the plan, and a PUT then gives
the size that it already has. If that charge was denied, the restore exits 0 without the plan. With ALLOWED=1 it
refuses whole logs. With CONTROL=1 the PUT changes the size.
"""

import os
import time

from harness import settle, verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
b = Books()
limits = {
    "t": {"limit": 500, "period": "month", "rollover": 500},
    "images": {"limit": 9, "period": "month"},
}
b.plan("free", limits, default=True)
for step in (
    backup,
    lambda: b.decide("charge", "acme", "a", {"t": 100 if os.environ.get("ALLOWED") else 900}),
    lambda: b.put("acme", "t", 501 if CONTROL else 500),
):
    time.sleep(2)
    step()


def read(node):
    def get(path):
        return settle("GET", f"/v1/workspaces/acme{path}", node=node)

    return get("").get("plan"), [(x["name"], x.get("rollover")) for x in get("/limits")["limits"]]


before = read(0)
done = b.restore()
if done.returncode:
    verdict(f"the restore refused whole logs: {done.stderr}", True)
verdict(f"before: {before}, after: {read(1)}", before != read(1))
