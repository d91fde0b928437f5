"""A salvage whose home range is from the last backup must make the logged changes of the workspace again.

The restore names the period, as cli/restore.md promises, but its guess is wrong. docs/plans.md: after a new
anchor "nothing is spent or billed twice", and a deletion "takes back its credit". After the backup, one split
workspace gets a new anchor, and another is deleted and put again. Their homes lose every replica, and their
other ranges keep one. The logs are whole. CONTROL=1 lets the homes keep one too.
"""

import time

from harness import usage, verdict
from operator_kit import Books, backup, found
from salvage_kit import RESTORED, place, salvage_and_restore, split_in_two

WORKSPACES = ("anchored", "returned")


def read(node):
    return {
        w: [usage(w, node=node)[name] for name in ("limit", "used", "overage")] for w in WORKSPACES
    }


found([0, 1, 2, 3])
books = Books()
books.plan("pro", {"t": {"limit": 1000, "period": "month"}})
for workspace in WORKSPACES:
    books.workspace(workspace, plan="pro")
user = {workspace: split_in_two(books, workspace) for workspace in WORKSPACES}
books.grant("returned", "t", "payment", 5000, expires_at="never")
books.decide("charge", "anchored", "first", {"t": 600})
backup()
time.sleep(1.5)
books.workspace("anchored", anchor="2020-01-05T00:00:00Z")
books.delete_workspace("returned")
time.sleep(1.5)
books.workspace("returned", plan="pro")
time.sleep(1.5)
for workspace in WORKSPACES:
    books.decide("record", workspace, "second", {"t": 800}, subject=user[workspace])
place(*WORKSPACES)
before = read(0)
named = salvage_and_restore(books)
after = read(RESTORED)
wrong = [w for w in WORKSPACES if after[w] != before[w]]
verdict(f"limit, used and overage before: {before}, after: {after}; named: {named}", wrong)
