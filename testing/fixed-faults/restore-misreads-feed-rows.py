"""A restore that is given the feed's rows as its work must refuse them, and say why.

The rows have the fields of a line of work. But a refund's row, or a late report's, would be read
as a repeat of its key's first. The caller's own log must then restore the bill.
"""

from harness import require, usage, verdict
from operator_kit import Books, backup, empty, feed, found, kill, restore


def bill(node):
    row = usage("acme", node=node)
    return row["used"] + row["overage"] - row["refunded"]


found([0])
books = Books()
books.put("acme", "t", 10_000)
books.workspace("acme", itemise=True)
backup()
books.decide("charge", "acme", "a", {"t": 1000})
books.decide("charge", "acme", "b", {"t": 70})
books.decide("refund", "acme", "a")
before, rows = bill(0), feed(0)
require(len(rows) == 3, f"the feed has {rows}")
kill(0)
empty([1])
refused = restore([1], rows)
if refused.returncode == 0 or "a row of the feed" not in refused.stderr:
    verdict(f"given the feed, the restore exited {refused.returncode}: {refused.stderr}", True)
done = restore([1], books.work)
require(done.returncode == 0, f"the restore failed: {done.stderr}")
verdict(f"the feed was refused; the bill was {before}, and is {bill(1)}", bill(1) != before)
