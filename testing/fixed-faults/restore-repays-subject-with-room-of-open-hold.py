"""A user's used and overage read the same after a restore, or the period is named.

A user holds 30 of a hard 80, a record of 130 leaves overage, and the limit is cut to 10. The hold is
committed after the backup.
With CONTROL=1 the backup is taken after the commit."""

import json
import time

from harness import require, verdict
from operator_kit import CONTROL, Books, backup, found, must


def terms(size, soft=False):
    return {"limit": size, "period": "year", "meter": "t", "per": "subject", "soft": soft}


def step(answer):
    require(answer["status"] in ("ok", "allowed", "committed"), answer)
    time.sleep(1.2)


def figures(node):
    row = must("GET", "/v1/workspaces/acme/subjects/ann/usage", node=node)["usage"][0]
    return row["used"], row["overage"]


found([0])
books = Books()
books.plan("hard", {"s": terms(80)})
step(books.workspace("acme", plan="hard"))
step(books.decide("reserve", "acme", "held", {"t": 30}, subject="ann", ttl_ms=3_600_000))
step(books.decide("record", "acme", "work", {"t": 130}, subject="ann"))
step(books.put("acme", "s", **terms(10)))
if not CONTROL:
    backup()
step(books.decide("commit", "acme", "held", {"t": 30}))
if CONTROL:
    backup()
before = figures(0)
done = books.restore("--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = figures(1)
named = json.loads(done.stdout)["undetermined"]
verdict(f"used and overage were {before} and are {after}; named: {named}", before != after)
