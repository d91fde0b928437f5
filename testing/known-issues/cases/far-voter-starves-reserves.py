"""Three nodes. One is dead, and one has a round trip of 2 s (RTT sets it), so its vote is needed.
The manual says that deciding goes on up to 3 s, and excepts only the census of a split
workspace. No workspace here is split. Each kind of call is resent for 45 s, through both living
nodes, and must get an answer. CONTROL=1 has a round trip of 0.3 s.
"""

import collections
import os
import time

from harness import UNSETTLED, Nodes, at_once, call, put, require, settle, verdict

NEAR, FAR, DEAD = range(3)
RTT = 0.3 if os.environ.get("CONTROL") else float(os.environ.get("RTT", 2))
nodes = Nodes(3, ("--testing", "--warm-up-seconds=0")).start_all()
workspaces = [f"w{n}" for n in range(8)]
for workspace in workspaces:
    put(workspace, 10**9)
    hold = {"workspace": workspace, "key": "old", "amounts": {"t": 1}, "ttl_ms": 3_600_000}
    require(settle("POST", "/v1/reserve", hold)["status"] == "allowed", "no hold")
require(
    call("POST", "/v1/testing/slow", {"delay_ms": int(RTT * 1000)}, FAR)["status"] == "ok",
    "not slowed",
)
time.sleep(3)
nodes.process[DEAD].kill()
time.sleep(20)


def resend(job):
    op, workspace = job
    body = {
        "charge": {"key": "charge", "amounts": {"t": 1}},
        "reserve": {"key": "reserve", "amounts": {"t": 100}, "ttl_ms": 3_600_000},
        "extend": {"key": "old", "ttl_ms": 7_200_000},
        "check": {"amounts": {"t": 1}},
    }.get(op)
    request = (
        ("POST", f"/v1/{op}", {"workspace": workspace, **body})
        if body
        else ("GET", f"/v1/workspaces/{workspace}/usage", None)
    )
    deadline, node = time.time() + 45, NEAR
    while (answer := call(*request, node=node))["status"] in UNSETTLED and time.time() < deadline:
        node = NEAR + FAR - node
        time.sleep(0.3)
    return answer["status"]


jobs = [
    (op, workspace)
    for op in ("charge", "reserve", "extend", "check", "usage")
    for workspace in workspaces
]
ends = dict(zip(jobs, at_once(resend, jobs, len(jobs)), strict=False))
call("POST", "/v1/testing/slow", {"delay_ms": 0}, FAR)
time.sleep(RTT + 2)
unanswered = [w for w in workspaces if ends["reserve", w] in UNSETTLED]
held = sum(
    settle("POST", "/v1/lookup", {"workspace": w, "key": "reserve"}).get("hold") == "open"
    for w in unanswered
)
answered = collections.Counter({op: 0 for op, _ in jobs})
answered.update(op for (op, _), status in ends.items() if status not in UNSETTLED)
figure = f"round trip of {RTT} s; of 8 calls of each kind, answered in 45 s: {dict(answered)}"
verdict(
    f"{figure}; unanswered reserves that hold budget: {held}",
    min(answered.values()) < len(workspaces),
)
