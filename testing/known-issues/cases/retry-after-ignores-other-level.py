"""A denial's Retry-After must allow for the limits of both the workspace and the user.

api/http.md: "`Retry-After` is the seconds until the amounts would fit every limit", and of several
that lack room, "`limit` names the one that resets last". A yearly budget is spent, and a rate of
3 s is full. One is the workspace's and the other each user's. The caller is told to come back in
4 s, and is then denied again. CONTROL=1 gives both limits to the workspace.
"""

import http.client
import json
import os

from harness import PORT, Nodes, put, require, verdict


def charge(workspace, key):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    work = {"workspace": workspace, "subject": "ann", "key": key, "amounts": {"t": 100}}
    link.request("POST", "/v1/charge", json.dumps(work))
    response = link.getresponse()
    return json.loads(response.read())["status"], response.getheader("Retry-After")


Nodes().start_all()
other = "workspace" if os.environ.get("CONTROL") == "1" else "subject"
waits = {}
for workspace, budget, rate in (("a", "workspace", other), ("b", other, "workspace")):
    put(workspace, 100, "year", per=budget)
    put(workspace, 100, "second", name="rate", meter="t", every=3, sliding=True, per=rate)
    require(charge(workspace, "first")[0] == "allowed", "the first charge failed")
    status, wait = charge(workspace, "second")
    require(status == "denied", status)
    waits[f"{workspace}: budget per {budget}, rate per {rate}"] = int(wait or 0)
verdict(f"Retry-After: {waits}", min(waits.values()) < 60)
