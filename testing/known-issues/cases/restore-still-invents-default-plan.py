"""After a restore "every period reads as it did in the old cluster, or else is named" (cli/restore.md).

A new customer works between its first PUT, which is missing from the log, and its second. The restore
may refuse, but must not add the default plan. With CONTROL=1 both PUTs are logged.
"""

import time

from harness import charge, settle, verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
books = Books()
books.plan("free", {"t": {"limit": 1000, "period": "month"}}, default=True)
backup()
time.sleep(2)
(books if CONTROL else Books()).put("acme", "contract", 50000, meter="t")
time.sleep(2)
books.decide("charge", "acme", "job", {"t": 500})
time.sleep(2)
books.put("acme", "contract", 90000, meter="t")


def read(node):
    rows = settle("GET", "/v1/workspaces/acme/usage", node=node)["usage"]
    return {row["name"]: (row["limit"], row["used"], row["overage"]) for row in rows}


before = read(0)
done = books.restore()
if done.returncode:
    verdict(f"the restore refused: {done.stdout[-400:]} {done.stderr[-400:]}", CONTROL)
after = read(1)
print(" ".join(done.stdout.split()), done.stderr)
verdict(
    f"(limit, used, overage) before: {before}, after: {after}; a new charge is {charge('acme', 'new', 2000, node=1)['status']}",
    after != before,
)
