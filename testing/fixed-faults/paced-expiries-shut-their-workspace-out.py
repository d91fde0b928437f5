"""A hold stops counting within a second of its expiry (P10), so its workspace goes on deciding.

One node, no fault. A workspace gets 4,000 grants, and then opens 30,000 holds that expire together.
A charge that fits even beside them is sent a second later, with the commit of a hold with
3 s left. CONTROL=1 makes only 10 grants. LAUNCHER picks a release.
"""

import os
import subprocess
import time

from harness import LAUNCHER, at_once, batch, require, settle, usage, verdict
from money_kit import Customer, sleep_until
from operator_kit import CONTROL, start, url, wait

HOLDS, GRANTS = int(os.environ.get("HOLDS", 30_000)), int(os.environ.get("GRANTS", 4000))
launcher = os.environ.get("LAUNCHER", LAUNCHER)
start(0, launcher=launcher, java="-Xmx1500m")
wait("live", 0)
subprocess.run([launcher, "init", "--single", "--url", url(0)], capture_output=True)
wait("ready", 0)
acme = Customer("acme", 1)
acme.limit(10**6)
at_once(lambda i: acme.grant(f"g{i}", 1, None), range(10 if CONTROL else GRANTS), 32)
expiry = time.time() + 8
acme.do("reserve", "live", 500, ttl_ms=12_200)
for first in range(0, HOLDS, 500):
    keys = [f"h{i}" for i in range(first, first + 500)]
    ttl_ms = int((expiry - time.time()) * 1000)
    answers = batch("reserve", "acme", keys, amounts={"t": 1}, ttl_ms=ttl_ms)
    require(all(answer["status"] == "allowed" for answer in answers), answers[0])
sleep_until(expiry + 1.2)
began = time.time()
calls = [("charge", "next", 1), ("commit", "live", 500)]


def send(call):
    op, key, amount = call
    body = {"workspace": "acme", "key": key, "amounts": {"t": amount}}
    return settle("POST", f"/v1/{op}", body, seconds=90)["status"]


got = at_once(send, calls, 2)
took, used = time.time() - began, usage("acme")["used"]
verdict(f"{got} after {took:.1f} s, and {used} of 501 are billed", used != 501 or took > 2)
