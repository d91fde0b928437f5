"""A restored sliding window must count each piece of work once, or it denies what fits (P8, docs/promises.md).

Split workspaces get charges and holds while a backup runs, and all the work is logged. After the restore each window must
hold exactly that work, and the rest of its size must be allowed. CONTROL=1 has charges only.
"""

import threading

from harness import split, usage, verdict
from operator_kit import CONTROL, Books, backup, found, require

SIZE = 10**9
found([0])
books, ended = Books(), threading.Event()
names = [f"w{i}" for i in range(4)]
for name in names:
    books.put(name, "t", SIZE, "hour", sliding=True)
    split(name, 4)


def work(caller):
    name = names[caller % 4]
    for i in range(10**6):
        if ended.wait(0.002):
            return
        if not CONTROL and caller >= 12:
            books.decide("reserve", name, f"{caller}-{i}", {"t": 100})
            ended.wait(0.1)
            books.decide("commit", name, f"{caller}-{i}")
        else:
            books.decide("charge", name, f"{caller}-{i}", {"t": 100})


callers = [threading.Thread(target=work, args=(i,), daemon=True) for i in range(96)]
for caller in callers:
    caller.start()
ended.wait(2)
backup()
ended.set()
for caller in callers:
    caller.join()
before = [usage(name)["in_window"] for name in names]
require(sum(before) == 100 * len(books.work), f"the old cluster reads {before}")
done = books.restore()
require(done.returncode == 0, f"the restore failed: {done.stderr}")
after = [usage(name, node=1)["in_window"] for name in names]
rest = [
    Books(1).decide("charge", name, "rest", {"t": SIZE - had})["status"]
    for name, had in zip(names, before, strict=False)
]
verdict(f"in the windows before: {before}, after: {after}; the rest: {rest}", after != before)
