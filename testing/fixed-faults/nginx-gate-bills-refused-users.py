"""A request that the shipped nginx settings turn away with 503 must not stay on the invoice.

20 users call while the disks of two nodes stall for 10 s, which is longer than nginx goes on
trying. CONTROL=1 stalls nothing.
"""

import collections
import time

from connectors_kit import CONTROL, secured
from harness import at_once, eventually, require, verdict

from nginx_kit import nginx, serve, visit

cluster, api = secured()
api.limit("acme", "requests", 10**6)
served = serve()
nginx(api, api.token("proxy", "decide"))
require(all(visit()[0] == 200 for _ in range(9)), "nginx serves nobody")
for node in () if CONTROL else (0, 1):
    api.call("POST", "/v1/testing/slow", {"disk_ms": 10_000, "for_ms": 10_000}, node=node)
codes = collections.Counter(at_once(lambda _: visit()[0], range(20), 20))
require(CONTROL or codes[503], f"nobody was turned away: {codes}")
time.sleep(10)


def unserved():
    row = api.usage("acme")["requests"]
    return row["used"] - row["refunded"] - len(served)


eventually(lambda: unserved() == 0, 10)
verdict(f"{unserved()} of {codes[503]} requests that got 503 are billed", unserved() != 0)
