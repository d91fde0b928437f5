"""A stream that asks for more than there is hears so, however many limits have credit.

A split workspace has 64 limits with alerts on one meter. Streams open, each limit gets a grant, and
each stream then asks to grow beyond the limits. CONTROL=1 has 8 limits.
"""

import os

from harness import Nodes, put, require, settle, split, verdict

NAMES = [f"l{i}" for i in range(8 if os.environ.get("CONTROL") else 64)]
KEYS = [f"stream{i}" for i in range(6)]


def decide(op, key, **fields):
    body = {"workspace": "acme", "key": key, "amounts": {"t": 10}, "ttl_ms": 600_000, **fields}
    return settle("POST", f"/v1/{op}", body, seconds=20)


Nodes().start_all()
for name in NAMES:
    put("acme", 1000, name=name, meter="t", alert_at=[90])
split("acme", 2, pin=True)
require(all(decide("reserve", key)["status"] == "allowed" for key in KEYS), "no holds")
for name in NAMES:
    grant = {"key": "g", "amount": 10, "expires_at": "never"}
    answer = settle("POST", f"/v1/workspaces/acme/limits/{name}/grants", grant)
    require(answer["status"] == "granted", answer)

answers = [decide("report", key, hold={"t": 2000}) for key in KEYS]
outcomes = [(answer["status"], answer.get("grown")) for answer in answers]
verdict(f"the growths got {outcomes}", set(outcomes) != {("reported", False)})
