"""`restore --check` must not say that a change is missing when work passes a soft limit.

CONTROL=1 keeps the work within the limit.
"""

import json

from harness import SCRATCH, require, tallyhall, verdict
from operator_kit import BACKUP, CONTROL, Books, backup, found

found([0])
books = Books()
books.put("acme", "t", 100, soft=True)
backup()
books.decide("charge", "acme", "a", {"t": 50 if CONTROL else 500})
(SCRATCH / "work.jsonl").write_text(json.dumps(books.work[0]))
done = tallyhall("restore", BACKUP, "--work", SCRATCH / "work.jsonl", "--check")
require("keys to bill: 1" in done.stdout, f"the check failed: {done.stderr}")
blame = [line for line in (done.stdout + done.stderr).splitlines() if "missing" in line]
verdict(f"with a whole log, the check says {blame}", blame or done.returncode)
