"""With the shipped nginx settings, what is billed must equal what was served.

20 users call while the disks of two nodes stall for 4 s, and again while they stall for 10 s, which
is longer than nginx goes on trying. CONTROL=1 stalls nothing.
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


def unserved():
    row = api.usage("acme")["requests"]
    return row["used"] - row["refunded"] - len(served)


def stall(ms):
    for node in () if CONTROL else (0, 1):
        api.call("POST", "/v1/testing/slow", {"disk_ms": ms, "for_ms": ms}, node=node)
    codes = collections.Counter(at_once(lambda _: visit()[0], range(20), 20))
    time.sleep(10)
    eventually(lambda: unserved() == 0, 10)
    print(f"after a stall of {ms} ms: {dict(codes)}")
    return codes[503], unserved()


(_, after_short), (turned_away, after_long) = stall(4_000), stall(10_000)
require(CONTROL or turned_away, "nobody was turned away")
verdict(f"billed less served is {after_short}, and then {after_long}", after_short or after_long)
