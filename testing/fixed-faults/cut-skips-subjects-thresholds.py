"""Right: a subject's or member's limit sends `threshold` for each percentage that its work reaches in a period (BL14),
as a workspace's limit does, also if the size was lowered on the way there.

Each customer has a size of 1,000 and alerts at 50, 80 and 100%. It uses 450, is given a size of 500, and then uses the last 50.
The size falls by a PUT of the limit, by an override, or by a change of plan. The workspace's own limit is the yardstick.
CONTROL=1 lowers the size before any work.
"""

import os
import time

from harness import PORT, Nodes, require, settle, verdict
from history_kit import listen_for_alerts, ok

CONTROL, AT = os.environ.get("CONTROL") == "1", [50, 80, 100]
Nodes(3).start_all()
alerts = listen_for_alerts(PORT + 11)


def limit(size, per):
    return {"limit": size, "period": "month", "per": per, "alert_at": AT}


def charge(workspace, key, amount):
    body = {"workspace": workspace, "key": key, "subject": "ann", "member": "key-7"}
    return settle("POST", "/v1/charge", {**body, "amounts": {"t": amount}})["status"]


for name, size in (("pro", 1000), ("free", 500)):
    ok("PUT", f"/v1/plans/{name}", {"limits": {"t": limit(size, "subject")}})
CASES = {  # The first state, and the change.
    "workspace": (("/limits/t", limit(1000, "workspace")), ("/limits/t", limit(500, "workspace"))),
    "subject": (("/limits/t", limit(1000, "subject")), ("/limits/t", limit(500, "subject"))),
    "member": (("/limits/t", limit(1000, "member")), ("/limits/t", limit(500, "member"))),
    "override": (("/limits/t", limit(1000, "subject")), ("/subjects/ann/limits/t", {"limit": 500})),
    "downgrade": (("", {"plan": "pro"}), ("", {"plan": "free"})),
}
for workspace, ((path, first), (later_path, later)) in CASES.items():
    ok("PUT", f"/v1/workspaces/{workspace}{path}", first)
    if CONTROL:
        ok("PUT", f"/v1/workspaces/{workspace}{later_path}", later)
    got = [charge(workspace, "a", 450)]
    if not CONTROL:
        ok("PUT", f"/v1/workspaces/{workspace}{later_path}", later)
    got += [charge(workspace, "b", 50), charge(workspace, "c", 1)]
    require(got == ["allowed", "allowed", "denied"], f"{workspace}: {got}")
time.sleep(12)

missing = {}
for workspace in CASES:
    mine = [a for a in alerts if a["type"] == "threshold" and a["data"]["workspace"] == workspace]
    told = sorted({a["data"]["percent"] for a in mine})
    missing[workspace] = len(AT) - len(told)
    print(f"{workspace}: used 500 of 500, thresholds sent: {told}")
require(missing["workspace"] == 0, "the workspace's own alerts did not come")
verdict(
    f"{sum(missing.values())} of 12 thresholds of subjects and members were never sent",
    any(missing.values()),
)
