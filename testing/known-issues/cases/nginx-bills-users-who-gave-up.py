"""A user who gives up while nginx waits for a stalled cluster is never served, and should not stay billed.

docs/gateways.md only warns of this. The disks of two nodes stall for 4 s,
and 20 users wait for 3 s. CONTROL=1 has them wait for 15 s.
"""

import collections
import time

from connectors_kit import APP, CONTROL, nginx, secured, serve, visit
from harness import at_once, eventually, require, verdict

cluster, api = secured()
api.limit("acme", "requests", 10**6)
served = []
serve(APP, lambda *_: served.append(1) or 200)
nginx(api, api.token("proxy", "decide"))
require(all(visit()[0] == 200 for _ in range(9)), "nginx serves nobody")
for node in (0, 1):
    api.call("POST", "/v1/testing/slow", {"disk_ms": 4000, "for_ms": 4000}, node=node)
codes = collections.Counter(
    at_once(lambda _: visit(timeout=15 if CONTROL else 3)[0], range(20), 20)
)
time.sleep(6)


def unserved():
    row = api.usage("acme")["requests"]
    return row["used"] - row["refunded"] - len(served)


eventually(lambda: unserved() == 0, 8)
verdict(
    f"{unserved()} of 20 requests are billed and never reached the application; users got {dict(codes)}",
    unserved() != 0,
)
