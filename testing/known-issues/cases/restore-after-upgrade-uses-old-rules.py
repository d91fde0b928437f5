"""After a restore "every period reads as it did in the old cluster, or else is named" (cli/restore.md), and a line
item's id is the same "also after a restore" (docs/line-items.md).

A cluster of 0.6.0 is backed up and then upgraded, as docs/operations.md says. One customer then gets a refund, and
another, who has a top-up, moves to a soft plan. The logs are whole. A refusal that names the doubt passes.
With CONTROL=1 the backup is taken after the upgrade.
"""

import time

from harness import usage, verdict
from operator_kit import BACKUP, CONTROL, Books, backup, feed, require, wait
from upgrade_kit import found_old, old_command, upgrade

found_old()
books = Books()
books.plan("hard", {"t": {"limit": 1000, "period": "month"}})
books.plan("soft", {"t": {"limit": 1000, "period": "month", "soft": True}})
books.put("acme", "t", 10000)
books.workspace("acme", itemise=True)
books.workspace("bolt", plan="hard")
books.grant("bolt", "t", "top-up", 500)
books.decide("charge", "acme", "job", {"t": 700})
time.sleep(2)
if not CONTROL:
    old_command("backup", BACKUP)
upgrade()
wait("ready", 0)
time.sleep(12)
if CONTROL:
    backup()
time.sleep(2)
require(books.decide("refund", "acme", "job", {"t": 300})["status"] == "refunded", "no refund")
books.workspace("bolt", plan="soft")
time.sleep(2)
books.decide("charge", "bolt", "work", {"t": 1400})


def read(node):
    return {name: usage("bolt", node=node).get(name) for name in ("limit", "used", "overage")}


before, ids = read(0), {row["id"] for row in feed(0)}
done = books.restore()
if done.returncode:
    verdict(f"the restore refused: {done.stderr}", CONTROL)
renamed = [row["amounts"] for row in feed(1) if row["id"] not in ids]
verdict(
    f"before: {before}, after: {read(1)}; rows under new ids: {renamed}",
    renamed or read(1) != before,
)
