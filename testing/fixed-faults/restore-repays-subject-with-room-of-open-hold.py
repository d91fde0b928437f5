"""A user's used and overage read the same after a restore, or the period is named.

In both workspaces a user holds 30 of a hard 80, and that hold is committed after the backup.
- cut: a record of 130 leaves overage, and the limit is cut to 10, both before the backup.
- soft: the plan turns soft and a record of 130 fills it, and after the backup it turns hard again.
With CONTROL=1 the backup is taken after the commits."""

import json
import time

from harness import require, verdict
from operator_kit import CONTROL, Books, backup, found, must


def terms(size, soft=False):
    return {"limit": size, "period": "year", "meter": "t", "per": "subject", "soft": soft}


def step(answer):
    require(answer["status"] in ("ok", "allowed", "committed"), answer)
    time.sleep(1.2)


def figures(name, node):
    row = must("GET", f"/v1/workspaces/{name}/subjects/ann/usage", node=node)["usage"][0]
    return row["used"], row["overage"]


names = ("cut", "soft")
found([0])
books = Books()
books.plan("hard", {"s": terms(80)})
books.plan("soft", {"s": terms(90, soft=True)})
for name in names:
    step(books.workspace(name, plan="hard"))
    step(books.decide("reserve", name, "held", {"t": 30}, subject="ann", ttl_ms=3_600_000))
step(books.workspace("soft", plan="soft"))
for name in names:
    step(books.decide("record", name, "work", {"t": 130}, subject="ann"))
step(books.put("cut", "s", **terms(10)))
if not CONTROL:
    backup()
step(books.workspace("soft", plan="hard"))
for name in names:
    step(books.decide("commit", name, "held", {"t": 30}))
if CONTROL:
    backup()
before = {name: figures(name, 0) for name in names}
done = books.restore()
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = {name: figures(name, 1) for name in names}
named = json.loads(done.stdout)["undetermined"]
verdict(f"used and overage were {before} and are {after}; named: {named}", before != after)
