"""If a grant has been taken back, a refund gives no room for what it paid (api/billing.md, BL12), and an outage changes no result (BL9).

A prepaid customer's stream has reported 600 when its credit is taken back. All nodes are then down for 30 hours, during which the hold
expires. 20 hours after their return, and after two top-ups of 5, the stream is refunded. All settings of the retention are the default.
Right: the refund gets too_old, or gives no room. CONTROL=1 leaves the outage out, and refunds after 20 hours. Needs cc.
"""

import os
import time

from harness import charge, put, require, settle, usage, verdict
from retention_kit import AgingNodes

GRANTS = "/v1/workspaces/acme/limits/t/grants"
nodes = AgingNodes()


def grant(key, amount):
    require(
        settle("POST", GRANTS, {"key": key, "amount": amount, "expires_at": "never"})["status"]
        == "granted",
        "no grant",
    )


put("acme", 0, "lifetime")
grant("payment-1", 1000)
work = {"workspace": "acme", "key": "k", "amounts": {"t": 600}, "ttl_ms": 600_000}
require(settle("POST", "/v1/reserve", work)["status"] == "allowed", "no hold")
require(settle("POST", "/v1/report", work)["status"] == "reported", "no report")
require(settle("DELETE", GRANTS + "/payment-1").get("amount") == 400, "not taken back")
grant("payment-2", 5)
if os.environ.get("CONTROL"):
    nodes.pass_hours(0.5)
else:
    for i in range(3):
        nodes.stop(i)
    nodes.move_clocks(30)
    nodes.start_all(**nodes.environment)
time.sleep(2)
require(usage("acme")["used"] == 600, "the stream was not billed")
nodes.pass_hours(20)
grant("payment-3", 5)
refund = settle("POST", "/v1/refund", {"workspace": "acme", "key": "k"})
print(refund, usage("acme"), sep="\n")
status = charge("acme", "next", 600)["status"]
verdict(
    f"with 10 of credit left, a charge of 600 after the refund was {status}", status != "denied"
)
