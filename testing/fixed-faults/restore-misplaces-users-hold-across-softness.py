"""A user's used and overage read the same after a restore, or the period is named.

A user holds 30 of a hard 80. The plan turns soft, and a record of 130 fills it. After the backup it
turns hard again, and the hold is committed.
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
books.plan("soft", {"s": terms(90, soft=True)})
step(books.workspace("acme", plan="soft"))
step(books.decide("record", "acme", "work", {"t": 130}, subject="ann"))
if not CONTROL:
    backup()
step(books.workspace("acme", plan="hard"))
step(books.decide("commit", "acme", "held", {"t": 30}))
if CONTROL:
    backup()
before = figures(0)
done = books.restore("--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = figures(1)
named = json.loads(done.stdout)["undetermined"]
wrong = sum(before) != sum(after) or (before != after and not named)
verdict(f"used and overage were {before} and are {after}; named: {named}", wrong)
