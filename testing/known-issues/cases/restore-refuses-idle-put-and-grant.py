"""A restore takes whole, exact logs. After the backup: a change of plan, a new anchor, a PUT of the size that the
limit already has, and a grant. With CONTROL=1 there is no grant."""

import time

from harness import verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
b = Books()
b.plan("hard", {"t": {"limit": 1000, "period": "month"}})
for step in (
    backup,
    lambda: b.workspace("acme", plan="hard"),
    lambda: b.workspace("acme", anchor="2026-01-02T00:00:00Z"),
    lambda: b.put("acme", "t", 1000),
    lambda: CONTROL or b.grant("acme", "t", "top-up", 300),
):
    time.sleep(2)
    step()
done = b.restore()
verdict(f"exit {done.returncode}: {done.stderr}", done.returncode)
