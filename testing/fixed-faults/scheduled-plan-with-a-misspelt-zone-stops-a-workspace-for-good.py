"""A change with `from` is made at its instant, or stays `pending` with the reason under `refused` (LM13, api/http.md "Plans").

A plan is put with the zone "Europe/Pari", which a limit's own PUT refuses as `invalid`. A customer is to move to it in a second.
Afterwards the operator tries every remedy: mending and applying the plan, another PUT, deleting the workspace, and a restart.
With CONTROL=1 the zone is "Europe/Paris".
"""

import time

from bills_kit import CONTROL, Customer, now, plan, stamp, start
from harness import URL, charge, require, settle, tallyhall, verdict

nodes, _ = start(3, leaps=False, heap="256m")
terms = {"limit": 1000, "period": "month"}
plan("pro", t=terms)
zone = "Europe/Paris" if CONTROL else "Europe/Pari"
made = settle("PUT", "/v1/plans/basic", {"limits": {"t": {**terms, "time_zone": zone}}})
if made["status"] == "invalid":
    verdict("the plan was refused", False)
acme = Customer("acme")
acme.change(plan="pro")
require(charge("acme", "before")["status"] == "allowed", "no first charge")
scheduled = settle("PUT", acme.path, {"plan": "basic", "from": stamp(now() + 1)})
if scheduled["status"] == "invalid":
    verdict("the change was refused", False)
time.sleep(2.5)
got = {"charge": charge("acme", "after", seconds=3)["status"]}
got["usage"] = settle("GET", acme.path + "/usage", seconds=3)["status"]
if got["charge"] != "allowed":
    got["everyone's export"] = tallyhall("export", "--timeout", "5", "--url", URL).returncode
    plan("basic", t={**terms, "time_zone": "Europe/Paris"})
    settle("POST", "/v1/plans/basic/apply", {}, seconds=3)
    time.sleep(3)
    got["another plan"] = settle("PUT", acme.path, {"plan": "pro"}, seconds=3)["status"]
    got["another from"] = settle(
        "PUT", acme.path, {"plan": "pro", "from": stamp(now() + 3600)}, seconds=3
    )["status"]
    got["delete"] = settle("DELETE", acme.path, seconds=3)["status"]
    for i in range(3):
        nodes.stop(i)
    nodes.start_all()
    got["the mended plan is applying"] = settle("GET", "/v1/plans/basic").get("applying")
    got["last charge"] = charge("acme", "last", seconds=5)["status"]
    got["status"] = settle("GET", "/v1/admin/status").get("state")
verdict(f"once the change was due: {got}", got["charge"] != "allowed")
