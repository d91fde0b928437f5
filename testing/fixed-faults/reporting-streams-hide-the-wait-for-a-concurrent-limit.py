"""A denial's retry_after_ms is absent only if no wait helps (API8), and every end of a hold frees its place (LM27).

A concurrent limit of 2 is filled by two streams that expire in 20 s, and each has sent one report. Right: the denial
of a third names a wait. CONTROL=1 sends no report.
"""

import os
from functools import partial

from harness import Nodes, put, require, settle, verdict


def send(workspace, op, key, **more):
    return settle("POST", f"/v1/{op}", {"workspace": workspace, "key": key, **more})


Nodes(1, ("--warm-up-seconds=0",)).start_all()
wrong = 0
for workspace, per, who in (("whole", {}, {}), ("users", {"per": "subject"}, {"subject": "ann"})):
    call = partial(send, workspace)
    put(workspace, 10**6, name="tokens")
    put(workspace, 2, "concurrent", name="streams", **per)
    hold = {"amounts": {"tokens": 100, "streams": 1}, "ttl_ms": 20_000, **who}
    for key in ("a", "b"):
        require(call("reserve", key, **hold)["status"] == "allowed", "no hold")
        if not os.environ.get("CONTROL"):
            answer = call("report", key, amounts={"tokens": 10, "streams": 1}, ttl_ms=20_000)
            require(answer["status"] == "reported", f"no report: {answer}")
    denial = call("reserve", "c", **hold)
    require(denial["status"] == "denied", f"not denied: {denial}")
    call("report", "a", amounts={"tokens": 20, "streams": 1}, final=True)
    require(
        call("reserve", "d", **hold)["status"] == "allowed", "the end of a stream freed no place"
    )
    print(denial)
    wrong += "retry_after_ms" not in denial
verdict(f"{wrong} of 2 denials said that no wait helps", wrong)
