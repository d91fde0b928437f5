"""After a salvage, work that came after the end of some credit must still be overage.

The restore names the period, as cli/restore.md promises, but its guess is wrong. docs/credits.md: "No
request is decided against credit at or after its `expires_at`". After the backup, one split workspace's credit
is taken back and another's expires. Seconds later each records 800 on a limit of 100. Their homes lose every
replica, and their other ranges keep one. The logs are whole. CONTROL=1 lets the homes keep one too.
"""

import time

from harness import instant, require, usage, verdict
from operator_kit import Books, backup, found, now
from salvage_kit import RESTORED, place, salvage_and_restore, split_in_two

WORKSPACES = ("taken-back", "expired")


def read(node):
    return {
        w: [usage(w, node=node)[name] for name in ("limit", "used", "overage")] for w in WORKSPACES
    }


found([0, 1, 2, 3])
books = Books()
for workspace in WORKSPACES:
    books.put(workspace, "t", 100)
user = {workspace: split_in_two(books, workspace) for workspace in WORKSPACES}
expiry = now(15)
books.grant("taken-back", "t", "payment", 1000, expires_at="never")
books.grant("expired", "t", "promotion", 1000, expires_at=expiry)
backup()
require(time.time() < instant(expiry) - 1, "the backup took too long")
time.sleep(instant(expiry) - time.time())
books.take_back("taken-back", "t", "payment")
time.sleep(4)
for workspace in WORKSPACES:
    books.decide("record", workspace, "k", {"t": 800}, subject=user[workspace])
place(*WORKSPACES)
before = read(0)
named = salvage_and_restore(books)
after = read(RESTORED)
wrong = [w for w in WORKSPACES if after[w] != before[w]]
verdict(f"limit, used and overage before: {before}, after: {after}; named: {named}", wrong)
