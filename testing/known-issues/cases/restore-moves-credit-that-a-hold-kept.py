"""A restore must not pay work with credit that a hold kept in the last period until the credit ended.

The restore names the period, as cli/restore.md promises, but its guess is wrong. docs/credits.md: "Credit
that an open hold may still need moves when that hold ends." A hold in the backup covers all 500 of credit as
its period ends. The next period records 400 on a size of 100. The credit is taken back, whole, and the hold is
released. The logs are whole. CONTROL=1 releases the hold before the period ends.
"""

import json
import time

from harness import instant, require, usage, verdict
from operator_kit import CONTROL, Books, backup, found, must, now


def read(node):
    taken_back = must("DELETE", "/v1/workspaces/acme/limits/t/grants/payment", node=node)["amount"]
    return {
        "taken back": taken_back,
        **{name: usage("acme", node=node)[name] for name in ("used", "overage")},
    }


found([0])
books = Books()
period_end = now(15)[:19] + "Z"
books.put("acme", "t", 100, "hour", anchor=period_end)
books.grant("acme", "t", "payment", 500, expires_at="never")
books.decide("reserve", "acme", "stream", {"t": 600}, ttl_ms=600000)
backup()
if CONTROL:
    books.decide("release", "acme", "stream")
require(time.time() < instant(period_end) - 1, "the backup took too long")
time.sleep(instant(period_end) + 2 - time.time())
books.decide("record", "acme", "k", {"t": 400})
time.sleep(2)
books.take_back("acme", "t", "payment")
time.sleep(2)
books.decide("release", "acme", "stream")
time.sleep(1)
before = read(0)
done = books.restore("--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
named = json.loads(done.stdout)["undetermined"]
verdict(f"before: {before}, after: {read(1)}; named: {named}", read(1) != before)
