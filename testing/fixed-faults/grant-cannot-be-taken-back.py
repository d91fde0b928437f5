"""A top-up of 1,000,000 is charged back before it is spent. There must be a way to take it back,
after which the customer has only the plan's 100 again.
"""

from harness import Nodes, charge, put, require, settle, usage, verdict

LIMIT = "/v1/workspaces/acme/limits/t"


Nodes(flags=("--warm-up-seconds=0",)).start_all()
put("acme", 100)
granted = settle("POST", f"{LIMIT}/grants", {"key": "payment", "amount": 1_000_000})
require(granted["status"] == "granted", f"nothing was granted: {granted}")
print("taking it back:", settle("DELETE", f"{LIMIT}/grants/payment")["status"])
left = usage("acme")["remaining"]
status = charge("acme", "after", 500_000)["status"]
verdict(
    f"a charge of 500,000 after the chargeback: {status}; {left} remain",
    status != "denied" or left != 100,
)
