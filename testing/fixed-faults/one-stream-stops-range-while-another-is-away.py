"""While a range is away, the others decide whatever fits, beside any overrun (docs/streams.md).

A workspace of 2 ranges has 10^12 of t with a top-up, and 10^12 of another meter u. One stream of home holds 10, has
reported 11, and expires while the other range has lost its majority. With CONTROL=1 it has reported 10.
It uses 15 ports."""

import os
import signal
import time
from collections import Counter

os.environ["SLOTS"] = "5"
from harness import at_once, put, require, settle, split, verdict
from money_kit import Customer, sleep_until
from operator_kit import CONTROL, found, must, process

found([0, 1, 2, 3, 4], "--lanes=1")
acme = Customer("acme", 1)
acme.limit(10**12)
put("acme", 10**12, name="u")
split("acme", 2, pin=True)


def ranges():
    return must("GET", "/v1/admin/ranges?workspace=acme")["ranges"]


for i in range(60):
    acme.do("reserve", f"s{i}", 10, ttl_ms=600_000 if i >= 30 else 45_000)
expiry = time.time() + 45
keys = [hold["key"] for hold in must("GET", "/v1/workspaces/acme/holds")["holds"]]
stream = next(key for key in keys if int(key[1:]) < 30)  # The list begins with home's.
for i in range(60):
    if f"s{i}" != stream:
        acme.do("release", f"s{i}")
acme.do("report", stream, 10 if CONTROL else 11, ttl_ms=1)
acme.grant("top-up", 5)
for index, wanted in ((0, {"node0", "node1", "node2"}), (1, {"node2", "node3", "node4"})):
    while extra := set((it := ranges()[index])["replicas"]) - wanted:
        settle(
            "POST",
            "/v1/admin/move",
            {
                "range": it["id"],
                "from": min(extra),
                "to": min(wanted - set(it["replicas"]) or wanted),
            },
        )
require(time.time() < expiry - 16, "too slow")
for i in range(16):  # Ordinary traffic, until the ranges have budget of their own again.
    acme.do("charge", f"w{i}", 1)
    time.sleep(0.5)
for i in (3, 4):
    process[i].send_signal(signal.SIGSTOP)


def charges(tag):
    def one(it):
        body = {"workspace": "acme", "key": f"{tag}{it}", "amounts": {it[0]: 1}}
        return it[0], settle("POST", "/v1/charge", body, seconds=3)["status"]

    return Counter(at_once(one, [(meter, i) for meter in "tu" for i in range(20)], 40))


time.sleep(2)
print("before the expiry:", dict(before := charges("a")))
require(before["t", "allowed"] and before["u", "allowed"], "home does not decide")
sleep_until(expiry + 2)
after = charges("b")
verdict(f"after it: {dict(after)}", not (after["t", "allowed"] and after["u", "allowed"]))
