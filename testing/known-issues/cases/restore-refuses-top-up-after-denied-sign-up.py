"""A restore with whole logs must go through: "the default plan and pending changes need no line" (cli/restore.md).

After the backup a new customer's first charge brings the default plan, and is denied as too large. The customer buys
a top-up, and the charge is then allowed. A grant needs a limit, and only the default plan has one of that name.
With CONTROL=1 a small allowed charge comes first. FIRST=hold makes the first call a reserve that expires.
"""

import os
import time

from harness import require, settle, verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
books = Books()
books.plan("free", {"t": {"limit": 1000, "period": "month"}}, default=True)
backup()
time.sleep(2)
if os.environ.get("FIRST") == "hold":
    books.decide("reserve", "acme", "first", {"t": 10}, ttl_ms=500)
else:
    books.decide("charge", "acme", "first", {"t": 10 if CONTROL else 5000})
time.sleep(2)
require(books.grant("acme", "t", "top-up", 10000)["status"] == "granted", "no grant")
time.sleep(3)
require(books.decide("charge", "acme", "job", {"t": 5000})["status"] == "allowed", "no charge")


def read(node):
    rows = settle("GET", "/v1/workspaces/acme/usage", node=node)["usage"]
    return {row["name"]: (row["limit"], row["used"], row["overage"]) for row in rows}


before = read(0)
done = books.restore()
if done.returncode:
    verdict(
        f"the restore refused: {' '.join(done.stdout.split())[-600:]} {done.stderr[-600:]}", True
    )
after = read(1)
verdict(f"(limit, used, overage) before: {before}, after: {after}", after != before)
