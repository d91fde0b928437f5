"""If a grant has been taken back, a refund gives no room for what it paid (api/billing.md, BL12), so no request is admitted on it (P5).

A prepaid customer spends 600 of its credit, which is then taken back. Three days later, after another top-up of 10, the operator raises
--retention-hours to 168, and the charge is refunded. On this quiet cluster its record is still there.
Right: the refund gets too_old, or gives no room. CONTROL=1 has 168 hours from the start. Needs cc.
"""

import os
import time

from harness import charge, put, require, settle, usage, verdict
from retention_kit import AgingNodes

WEEK, GRANTS = "--retention-hours=168", "/v1/workspaces/acme/limits/t/grants"
nodes = AgingNodes(*([WEEK] if os.environ.get("CONTROL") else []))
nodes.traffic = lambda _: None


def grant(key, amount):
    require(
        settle("POST", GRANTS, {"key": key, "amount": amount, "expires_at": "never"})["status"]
        == "granted",
        "no grant",
    )


put("acme", 0, "lifetime")
grant("payment-1", 1000)
require(charge("acme", "k", 600)["status"] == "allowed", "no charge")
require(settle("DELETE", GRANTS + "/payment-1").get("amount") == 400, "not taken back")
nodes.pass_hours(1)
grant("payment-2", 5)
nodes.pass_hours(71)
grant("payment-3", 5)
nodes.flags = tuple(dict.fromkeys((*nodes.flags, WEEK)))
for i in range(3):
    nodes.stop(i)
    nodes.start(i, **nodes.environment)
    nodes.wait_ready()
time.sleep(3)
refund = settle("POST", "/v1/refund", {"workspace": "acme", "key": "k"})
print(refund, usage("acme"), sep="\n")
status = charge("acme", "next", 600)["status"]
verdict(
    f"with 10 of credit left, a charge of 600 after the refund was {status}", status != "denied"
)
