"""A revoked token is refused, or answered `busy`, on every node.

Of five nodes with credentials, two that have a range's majority are cut off from the directory. A
token is then revoked. With CONTROL=1 only one of the two is cut off.
"""

import itertools
import os
import time

os.environ["SECURE"] = "1"

from fleet import CONTROL, Fleet, call, ranges
from harness import put, require, settle, verdict

fleet = Fleet(proxied=True)
fleet.found(range(5))
put("w", 10**6)
made = settle("POST", "/v1/admin/tokens", {"name": "app", "scopes": ["admin"]})
require(made["status"] == "ok", f"no token was made: {made}")
time.sleep(5)
sets = [sorted(int(name[4:]) for name in each["replicas"]) for each in ranges()]
for pair in sorted({pair for one in sets for pair in itertools.combinations(one, 2)}, reverse=True):
    other = min(set(range(5)) - set(pair))
    fleet.cut(*(pair[:1] if CONTROL else pair))
    time.sleep(4)
    if call("GET", "/v1/admin/status", node=other).get("directory_leader"):
        break
    fleet.cut()
    time.sleep(4)
revoked = settle("DELETE", "/v1/admin/tokens/app", node=other)
require(revoked["status"] == "ok", f"the token was not revoked: {revoked}")
time.sleep(20)
os.environ["TALLYHALL_TOKEN"] = made["token"]
answer = call("GET", "/v1/admin/tokens", node=pair[0])["status"]
verdict(f"20 s after its revocation the token gets: {answer}", answer == "ok")
