"""In a plan's PUT, a field that is left out keeps its value, "also within a limit" (docs/plans.md).

A plan gives each user 100. A PUT adds alert_at, which such a limit cannot have, and leaves per out. It must
be refused, as it is with per given (CONTROL=1). Instead the limit silently becomes one of 100 for the whole
workspace, and once a customer gets that version the second user is denied.
"""

from harness import Nodes, settle, verdict
from money_kit import CONTROL, Customer, plan

Nodes(1).start_all()
plan("team", 100, per="subject")
customer = Customer("acme", 1)
customer.change(plan="team")
limit = {"limit": 100, "period": "month", "alert_at": [80]} | (
    {"per": "subject"} if CONTROL else {}
)
answer = settle("PUT", "/v1/plans/team", {"limits": {"t": limit}})
print(answer)
customer.change(plan="team")
statuses = [
    settle(
        "POST",
        "/v1/charge",
        {"workspace": "acme", "key": user, "subject": user, "amounts": {"t": 100}},
    )["status"]
    for user in ("ann", "bob")
]
verdict(f"two users' first 100: {statuses}", statuses != ["allowed"] * 2)
