"""A restore must count a refund on the same limits as the old cluster did.

cli/restore.md: "every period reads as it did in the old cluster, or else is named". After the backup a hold
expires, a second limit is put on its meter, a late report bills 300, and the key is refunded. The logs are
whole. CONTROL=1 puts the second limit before the hold.
"""

import time

from harness import require, usage, verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
books = Books()
books.put("acme", "t", 500)
if CONTROL:
    books.put("acme", "yearly", 900, "year", meter="t")
backup()
books.decide("reserve", "acme", "k", {"t": 100}, ttl_ms=100)
time.sleep(2)
books.put("acme", "yearly", 900, "year", meter="t")
time.sleep(2)
books.decide("report", "acme", "k", {"t": 300})
books.decide("refund", "acme", "k")
before = usage("acme", "yearly")["refunded"]
done = books.restore()
require(done.returncode == 0, f"the restore failed: {done.stderr}")
after = usage("acme", "yearly", 1)["refunded"]
verdict(f"refunded on the second limit before: {before}, after: {after}", after != before)
