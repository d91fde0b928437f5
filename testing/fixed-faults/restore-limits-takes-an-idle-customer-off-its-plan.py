"""`restore --limits` keeps a new customer on the default plan, although it has billed nothing.

acme signs up after the backup with a reserve that is still open, so it is in no log of work.
CONTROL=1 signs it up with a charge.
"""

import time

from harness import SCRATCH, require, tallyhall, verdict
from operator_kit import CONTROL, Books, backup, found, must, url

found((0,))
books = Books()
free = {"limits": {"t": {"limit": 100, "period": "month"}}, "default": True, "itemise": True}
must("PUT", "/v1/plans/free", free)
time.sleep(1.5)
backup()
time.sleep(1.5)
books.decide("charge" if CONTROL else "reserve", "acme", "k", {"t": 10})


def settings(node):
    workspace = must("GET", "/v1/workspaces/acme", node=node)
    return workspace["plan"], workspace["itemise"]


before = settings(0)
(SCRATCH / "limits.csv").write_text(tallyhall("limits", "export", "--url", url(0)).stdout)
done = books.restore("--limits", SCRATCH / "limits.csv")
require(done.returncode == 0, done.stderr)
verdict(f"(plan, itemise) was {before}, and is {settings(1)}", settings(1) != before)
