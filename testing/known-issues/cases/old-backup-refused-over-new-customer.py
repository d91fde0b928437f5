"""A backup of 0.6.0 with whole logs must restore, as it does with 0.6.0's own command (core/formats.md, docs/backup.md).
There is a default plan, and after the backup one new customer gets a limit of its own before its first call.
With CONTROL=1 no plan is the default.
"""

import time

from harness import verdict
from operator_kit import BACKUP, CONTROL, Books
from upgrade_kit import found_old, old_command

found_old()
books = Books()
books.plan("free", {"t": {"limit": 1000, "period": "month"}}, default=not CONTROL)
old_command("backup", BACKUP)
time.sleep(2)
books.put("acme", "contract", 90000, meter="t")
time.sleep(2)
books.decide("charge", "acme", "job", {"t": 5000})
done = books.restore()
verdict(f"the restore exits {done.returncode}: {done.stderr}", done.returncode)
