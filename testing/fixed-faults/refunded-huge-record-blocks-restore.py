"""A backup can be restored whole, whatever one workspace has done.

A customer with a limit of 1,000 has an open hold, is billed 2^53 - 1 by mistake, gets that
refunded, and is given a new anchor. Another has one plain charge. CONTROL=1 bills 1,000,000.
"""

import json

from harness import usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, now, restore

found([0])
books = Books()
for name in ("acme", "other"):
    books.put(name, "t", 1000)
books.decide("charge", "other", "k", {"t": 70})
books.decide("reserve", "acme", "stream", {"t": 364}, ttl_ms=3_600_000)
books.decide("record", "acme", "mistake", {"t": 10**6 if CONTROL else 2**53 - 1})
books.decide("refund", "acme", "mistake")
books.workspace("acme", anchor=now(-86_400)[:19] + "Z")
before = [usage(name) for name in ("acme", "other")]
backup()
kill(0)
empty([1])
done = restore([1], (), (), "--accept-guesses")
if done.returncode:
    verdict(f"the restore exited {done.returncode}: {done.stderr}", True)
left_out = json.loads(done.stdout)["left_out"]
after = [usage(name, node=1) for name in ("acme", "other")]
verdict(f"left out: {left_out}; usage was {before}, and is {after}", left_out or before != after)
