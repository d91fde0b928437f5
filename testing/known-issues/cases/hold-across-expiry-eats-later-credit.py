"""A new grant pays for no work that had fitted before it came, and at an expiry open holds stay
good (docs/credits.md).

A prepaid customer reserves 500 against credit that expires while the hold is open, and commits.
Then they buy 500 more. All of that must be left, and a charge of 500 must be allowed.
CONTROL=1 commits before the expiry.
"""

import os
import time

from harness import Cluster, charge, put, require, settle, split, verdict

Cluster("400m")
lost = 0
for ways in (1, 2):
    name = f"prepaid-{ways}"
    grants = f"/v1/workspaces/{name}/limits/t/grants"
    put(name, 0)
    if ways > 1:
        split(name, ways)
    ends = int(time.time()) + 6
    trial = {
        "key": "trial",
        "amount": 500,
        "expires_at": time.strftime("%FT%TZ", time.gmtime(ends)),
    }
    require(settle("POST", grants, trial)["status"] == "granted", "no trial credit")
    work = {"workspace": name, "key": "work", "amounts": {"t": 500}}
    require(settle("POST", "/v1/reserve", work)["status"] == "allowed", "the hold did not fit")
    if not os.environ.get("CONTROL"):
        time.sleep(max(0, ends + 1 - time.time()))
    done = settle("POST", "/v1/commit", work)
    require(done["status"] == "committed" and "shortfall" not in done, done)
    time.sleep(max(0, ends + 3 - time.time()))
    paid = {"key": "paid", "amount": 500, "expires_at": "never"}
    require(settle("POST", grants, paid)["status"] == "granted", "no paid credit")
    left = sum(grant["left"] for grant in settle("GET", grants)["grants"])
    status = charge(name, "next", 500)["status"]
    print(f"{name}: {left} of the new 500 left, and a charge of 500 is {status}")
    lost += left != 500 or status != "allowed"
verdict(f"{lost} of 2 customers lost their new credit to earlier work", lost)
