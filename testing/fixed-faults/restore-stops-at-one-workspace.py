"""One workspace's bad line is listed, and the restore brings back all else.

A customer's log has work on a meter that had no limit. Another's has one plain charge.
"""

import json

from harness import require, usage, verdict
from operator_kit import Books, backup, found, restore

found([0])
books = Books()
for name in ("odd", "plain"):
    books.put(name, "t", 1000)
    books.decide("charge", name, "old", {"t": 40})
backup()
books.decide("charge", "plain", "new", {"t": 30})
books.work.append(books.work[-1] | {"workspace": "odd", "amounts": {"typo": 5}})
refused = books.restore()
require("typo" in refused.stderr, f"without --accept-guesses it said: {refused.stderr}")
done = restore([1], books.work, books.changes, "--accept-guesses")
if done.returncode:
    verdict(f"the restore was refused: {done.stderr}", True)
listed = [row["workspace"] for row in json.loads(done.stdout)["left_out"]]
used = [usage(name, node=1)["used"] for name in ("odd", "plain")]
verdict(f"left out: {listed}; used: {used}", listed != ["odd"] or used != [40, 70])
