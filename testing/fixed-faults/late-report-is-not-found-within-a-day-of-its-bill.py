"""A key's highest totals are billed once (P1, API17). By api/http.md, a report on an ended hold bills its excess, or gets too_old if
"the key's last bill is older than the retention"; not_found means "released or never granted. Only then should you record the work".

A long job outlasts its hold, and reports its total every ten hours, with first_sent_at set as the clients' `report` sets it. It follows that table.
Right: usage equals the job's total, or the report gets too_old. CONTROL=1 reports every four hours, and so ends within a day. Needs cc.
"""

import os

from harness import put, require, settle, usage, verdict
from retention_kit import AgingNodes

nodes = AgingNodes()
put("acme", 10**6, "lifetime")


def send(op, key, total):
    body = {
        "workspace": "acme",
        "key": key,
        "amounts": {"t": total},
        "first_sent_at": nodes.instant(),
    }
    return settle("POST", "/v1/" + op, body)


require(send("reserve", "job", 100)["status"] == "allowed", "no hold")
require(send("report", "job", 100)["status"] == "reported", "no report")
nodes.pass_hours(0.1)
hours = 4 if os.environ.get("CONTROL") else 10
for total in (200, 300, 400, 500, 600):
    nodes.traffic(40 if total == 200 else 5)
    for step in (hours - 1, 0.5, 0.5):
        nodes.pass_hours(step)
    answer = send("report", "job", total)
    print(f"after {nodes.ahead / 3600:.0f} hours: {answer}")
    if answer["status"] != "reported":
        break
if answer["status"] in ("not_found", "conflict"):
    send("record", "job, recorded", total)
used = usage("acme")["used"]
verdict(
    f"{hours} hours after the key's last bill, a report got {answer['status']}; work of {total} was billed as {used}",
    used != total and answer["status"] != "too_old",
)
