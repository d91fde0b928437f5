"""A hold stops counting within a second of its expiry (P10), so a read soon after it is answered.

One node, no fault. A workspace gets 4,000 grants, opens 30,000 holds that expire together, and gets
one more grant. Its usage is read a second after the expiry. CONTROL=1 leaves out the last grant."""

import time

from harness import Nodes, at_once, batch, require, settle, verdict
from money_kit import CONTROL, Customer, sleep_until

Nodes(1, java_options="-Xmx1500m").start_all()
acme = Customer("acme", 1)
acme.limit(10**6)
at_once(lambda i: acme.grant(f"g{i}", 1, None), range(4000), 32)
expiry = time.time() + 10
for first in range(0, 30_000, 500):
    keys = [f"h{i}" for i in range(first, first + 500)]
    ttl_ms = int((expiry - time.time()) * 1000)
    answers = batch("reserve", "acme", keys, amounts={"t": 1}, ttl_ms=ttl_ms)
    require(all(answer["status"] == "allowed" for answer in answers), answers[0])
if not CONTROL:
    acme.grant("last", 1, None)
require(time.time() < expiry, "too slow")
sleep_until(expiry + 1.2)
began = time.time()
status = settle("GET", f"{acme.path}/usage", seconds=90)["status"]
took = time.time() - began
verdict(f"the read was {status} after {took:.1f} s", took > 2)
