"""One workspace causes at most 100,000 visits in a log entry, so that others do not wait for it (BD8).

A workspace has 16 limits with `alert_at` on one meter, by the minute. A long job starts in each of 20 minutes, and 1,000 more in the last.
A minute later one batch commits those 1,000, while another workspace charges. With CONTROL=1 the limits have no alerts.
"""

import threading
import time

from bills_kit import CONTROL, Customer, leap_to, now, receive_alerts, start
from harness import batch, charge, put, require, verdict

start()
receive_alerts()
big = Customer("big")
for i in range(16):
    big.limit(10**9, f"t{i}", "minute", alert_at=[] if CONTROL else [80])
put("other", 10**9)
for minute in range(20):
    leap_to((now() // 60 + 1) * 60 + 5)
    big.do("reserve", f"long{minute}", 1, ttl_ms=3_600_000)
keys = [f"job{i}" for i in range(1000)]
held = batch("reserve", "big", keys, amounts={"t": 1}, ttl_ms=3_600_000)
require(all(it["status"] == "allowed" for it in held), "the holds were not made")
leap_to(now() + 60)
time.sleep(2)
waits, done = [], threading.Event()


def probe():
    while not done.is_set():
        began = time.time()
        charge("other", f"k{len(waits)}", seconds=60)
        waits.append(time.time() - began)
        time.sleep(0.01)


prober = threading.Thread(target=probe)
prober.start()
time.sleep(1)
before = max(waits[1:])
batch("commit", "big", keys, seconds=0)
time.sleep(1)
done.set()
prober.join()
verdict(
    f"another workspace's longest wait was {max(waits[1:]):.2f} s, against {before:.2f} s before the batch",
    max(waits[1:]) > 1.5,
)
