"""A restore must keep the line items of keys first used while their workspace itemised, or name it.

After the backup, a hold expires, the workspace stops itemising, and the hold's first report bills
300. The log has only that report's time, so the restore cannot tell whether it has a row.
CONTROL=1 goes on itemising, and must not be named.
"""

import json
import time

from harness import require, verdict
from operator_kit import CONTROL, Books, backup, feed, found

found([0])
books = Books()
books.put("acme", "t", 500)
books.workspace("acme", itemise=True)
backup()
books.decide("reserve", "acme", "stream", {"t": 100}, ttl_ms=100)
time.sleep(2)
if not CONTROL:
    books.workspace("acme", itemise=False)
time.sleep(3)
books.decide("report", "acme", "stream", {"t": 300})
before = len(feed(0))
done = books.restore("--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
after = len(feed(1))
named = json.loads(done.stdout)["undetermined"]
wrong = after != before and not named
verdict(f"rows before: {before}, after: {after}; named: {named}", wrong or (CONTROL and named))
