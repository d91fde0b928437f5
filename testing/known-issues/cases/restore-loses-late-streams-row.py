"""A restore must keep the line items of keys that were first used while their workspace itemised.

After the backup, a hold expires, the workspace stops itemising, and the hold's first report bills
300. The log has only that report's time, so the restored feed lacks its row. CONTROL=1 goes on
itemising.
"""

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
done = books.restore()
require(done.returncode == 0, f"the restore failed: {done.stderr}")
after = len(feed(1))
verdict(f"rows before: {before}, after the restore: {after}", after != before)
