"""After a restore "every period reads as it did in the old cluster, or else is named" (cli/restore.md).

After the backup a new customer gets a limit of its own, so it never gets the default plan. The first PUT is missing from
the log, as when its answer was lost, and a second one raises it. The restore may refuse, or give the customer what it
had. It must not add the free plan. With CONTROL=1 both are logged.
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
books.put("acme", "contract", 90000, meter="t")
time.sleep(2)
books.decide("record", "acme", "job", {"t": 5000})


def read(node):
    rows = settle("GET", "/v1/workspaces/acme/usage", node=node)["usage"]
    return {row["name"]: (row["limit"], row["used"], row["overage"]) for row in rows}


before = read(0)
done = books.restore()
if done.returncode:
    verdict(f"the restore refused: {done.stdout[-400:]} {done.stderr[-400:]}", CONTROL)
after = read(1)
print(done.stdout, done.stderr)
verdict(
    f"(limit, used, overage) before: {before}, after: {after}; a new charge is {charge('acme', 'new', node=1)['status']}",
    after != before,
)
