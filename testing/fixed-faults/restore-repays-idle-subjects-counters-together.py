"""A user's used and overage read the same after a restore, or the period is named.

A user has overage on a hard limit, and on the soft one that replaced it and so counted apart. The
hard one comes back. After the backup, a change of plan joins the two counters, and another follows,
while the user is idle. With CONTROL=1 the backup is taken after those two changes."""

import json
import time

from harness import require, verdict
from operator_kit import CONTROL, Books, backup, found, must


def terms(size, soft):
    return {"limit": size, "period": "year", "meter": "t", "per": "subject", "soft": soft}


def step(answer):
    require(answer["status"] in ("ok", "committed"), answer)
    time.sleep(1.2)


def view(node):
    row = must("GET", "/v1/workspaces/acme/subjects/ann/usage", node=node)["usage"][0]
    return {name: row[name] for name in ("used", "overage")}


found([0])
books = Books()
books.plan("hard", {"s": terms(80, False)})
books.plan("soft", {"s": terms(90, True)})
step(books.workspace("acme", plan="hard"))
step(books.decide("record", "acme", "first", {"t": 170}, subject="ann"))
step(books.put("acme", "s", **terms(120, True), replace=True))
step(books.decide("record", "acme", "second", {"t": 130}, subject="ann"))
step(books.put("acme", "s", **terms(60, False), replace=True))
if not CONTROL:
    backup()
step(books.workspace("acme", plan="soft"))
step(books.workspace("acme", plan="hard"))
if CONTROL:
    backup()
before = view(0)
done = books.restore()
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = view(1)
named = json.loads(done.stdout)["undetermined"]
verdict(f"it was {before} and is {after}; the restore named {named}", before != after)
