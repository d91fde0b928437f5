"""A hold must not grow past a live limit that does not count it (LM1, API18, api/http.md on growth).

A limit of 1,000,000 is replaced ("replace": true) by one of 100 with another anchor, which counts from
zero and is then used up. A stream that reserved 10 before asks for 500,000. Right: "grown": false.
CONTROL=1 replaces it by one with another period.
"""

import os
from datetime import UTC, datetime, timedelta
from functools import partial

from harness import Nodes, put, require, settle, verdict


def send(workspace, op, key, **more):
    return settle("POST", f"/v1/{op}", {"workspace": workspace, "key": key, **more})


Nodes(1, ("--warm-up-seconds=0",)).start_all()
anchor = (datetime.now(UTC) - timedelta(days=3)).replace(microsecond=0).isoformat()
change = {"period": "year"} if os.environ.get("CONTROL") else {"anchor": anchor}
grown = 0
for workspace, per, who in (("whole", {}, {}), ("users", {"per": "subject"}, {"subject": "ann"})):
    call = partial(send, workspace)
    put(workspace, 1_000_000, **per)
    require(call("reserve", "stream", amounts={"t": 10}, **who)["status"] == "allowed", "no hold")
    put(workspace, 100, replace=True, **per, **change)
    require(call("charge", "all", amounts={"t": 100}, **who)["status"] == "allowed", "no charge")
    require(
        call("reserve", "one", amounts={"t": 1}, **who)["status"] == "denied",
        "the limit is not full",
    )
    answer = call("report", "stream", amounts={"t": 5}, hold={"t": 500_000})
    grown += answer["grown"]
    if answer["grown"]:
        answer["commit"] = call("commit", "stream", amounts={"t": 500_000})
    path = f"/v1/workspaces/{workspace}" + ("/subjects/ann/usage" if who else "/usage")
    row = settle("GET", path)["usage"][0]
    print(workspace, answer, {field: row[field] for field in ("limit", "used", "held", "overage")})
verdict(f"{grown} of 2 holds grew by 499,990 beside a full live limit of 100", grown)
