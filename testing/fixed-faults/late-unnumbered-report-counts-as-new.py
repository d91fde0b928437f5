"""A late copy of a report with no number counts as a new report, and a numbered one does not.

So the first keeps its hold for one more time to live, which its answer and a look-up say. The hold
then ends, and the work is billed once. Each report's second try is answered, and its first arrives
3 s later.
"""

import http.client
import json
import time

from harness import PORT, Nodes, charge, instant, put, require, settle, usage, verdict

TTL_MS = 6_000
HEADERS = {"unnumbered": {}, "numbered": {"Tallyhall-Calls": "8125:7"}}


def report(workspace):
    body = {"workspace": workspace, "key": "job", "amounts": {"t": 1}, "ttl_ms": TTL_MS}
    link = http.client.HTTPConnection("127.0.0.1", PORT)
    link.request("POST", "/v1/report", json.dumps(body), HEADERS[workspace])
    answer = json.load(link.getresponse())
    require(answer.get("hold") == "open", f"the report got {answer}")
    return instant(answer["expires_at"])


def charges_at(moment, key):
    time.sleep(max(0, moment - time.time()))
    return {workspace: charge(workspace, key, 10)["status"] for workspace in HEADERS}


Nodes(1).start_all()
for workspace in HEADERS:
    put(workspace, 100, "lifetime")
    hold = {"workspace": workspace, "key": "job", "amounts": {"t": 100}, "ttl_ms": TTL_MS}
    settle("POST", "/v1/reserve", hold)
answered = {workspace: report(workspace) for workspace in HEADERS}
time.sleep(3)
late = {workspace: report(workspace) for workspace in HEADERS}
added = {workspace: round(late[workspace] - answered[workspace]) for workspace in HEADERS}
between = charges_at(answered["numbered"] + 1.5, "between")
after = charges_at(late["unnumbered"] + 1.5, "after")
used = {workspace: usage(workspace)["used"] for workspace in HEADERS}
verdict(
    f"the copies added {added} s; a charge was {between}, and then {after}; used is {used}",
    added != {"unnumbered": 3, "numbered": 0}
    or between != {"unnumbered": "denied", "numbered": "allowed"}
    or after != {"unnumbered": "allowed", "numbered": "allowed"}
    or used != {"unnumbered": 11, "numbered": 21},
)
