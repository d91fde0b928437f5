"""Retry-After is the seconds until the amounts would fit, allows for expiring holds, and is absent only if no wait helps.

In each case a hold of 8 s is all that is in the way, and the amount is allowed once it has expired. The header must be
there, and at most 15 s. The hold was admitted before a new anchor, a change from soft to hard by plan, or a period's end
(with prepaid credit); or it lies beside a little work in a sliding window.
CONTROL=1 leaves the change, the period's end and the window's work out.
"""

import http.client
import json
import os
import time
from datetime import UTC, datetime

from harness import PORT, Nodes, charge, put, require, settle, verdict

Nodes(1).start_all()
TRIGGER = not os.environ.get("CONTROL")


def iso(t):
    return datetime.fromtimestamp(t, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def ok(answer):
    require(answer["status"] in ("ok", "allowed", "granted"), answer)


def hold(w, n):
    ok(
        settle(
            "POST", "/v1/reserve", {"workspace": w, "key": "h", "amounts": {"t": n}, "ttl_ms": 8000}
        )
    )


def header(w):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    link.request(
        "POST", "/v1/charge", json.dumps({"workspace": w, "key": "early", "amounts": {"t": 500}})
    )
    reply = link.getresponse()
    require(reply.status == 429, f"{w} was not denied")
    return reply.getheader("Retry-After")


for name, soft in (("soft", True), ("hard", False)):
    ok(
        settle(
            "PUT",
            f"/v1/plans/{name}",
            {"limits": {"t": {"limit": 1000, "period": "month", "soft": soft}}},
        )
    )
put("anchor", 1000)
ok(settle("PUT", "/v1/workspaces/softness", {"plan": "soft" if TRIGGER else "hard"}))
put("window", 1000, "hour", sliding=True)
if TRIGGER:
    ok(charge("window", "work", 100))
put("prepaid", 0, "day", anchor=iso(time.time() + (3 if TRIGGER else 3000)))
ok(
    settle(
        "POST",
        "/v1/workspaces/prepaid/limits/t/grants",
        {"key": "paid", "amount": 1000, "expires_at": "never"},
    )
)
CASES = {"anchor": 1000, "softness": 1000, "window": 900, "prepaid": 1000}
for w, n in CASES.items():
    hold(w, n)
if TRIGGER:
    ok(settle("PUT", "/v1/workspaces/anchor", {"anchor": iso(time.time())}))
    ok(settle("PUT", "/v1/workspaces/softness", {"plan": "hard"}))
time.sleep(4)
told = {w: header(w) for w in CASES}
time.sleep(6)
for w in CASES:
    require(charge(w, "later", 500)["status"] == "allowed", f"{w} did not fit after the expiry")
verdict(
    f"each fitted within 6 s; Retry-After was {told}",
    any(s is None or int(s) > 15 for s in told.values()),
)
