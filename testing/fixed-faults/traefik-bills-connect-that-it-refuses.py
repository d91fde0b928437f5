"""A request that never reached the application is not billed (GW7).

Traefik runs with both shipped files, and the application is up. A user sends 10 CONNECT requests, as
a client does that takes the gateway for a forward proxy. Traefik answers each itself with 501, after
the charge. With CONTROL=1 they are GET requests.
"""

import time

from connectors_kit import secured
from edge_kit import CONTROL, application, bill_securely, traefik, visit
from harness import SCRATCH, verdict

LOG = SCRATCH / "tallyhall.log"

cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 1000)
token, served = api.token("proxy", "decide", "billing"), application()
traefik(api, token, LOG)
print([visit() if CONTROL else visit(method="CONNECT", path="localhost:443") for _ in range(10)])
time.sleep(1)
bill_securely(api, token, LOG)
row = api.usage("acme")["requests"]
billed = row["used"] - row["refunded"]
verdict(
    f"{billed} requests are billed, and {len(served)} reached the application",
    billed != len(served),
)
