"""While a range is away, the others decide whatever fits, beside any overrun (docs/streams.md).

Three workspaces of 4 ranges have 10,000 each, and one open stream in home that holds 1 and has reported 3,000. The last
range loses its majority, and home's leader moves twice. Then charges of 200 use up what they can get.
CONTROL=1 leaves out the moves. It uses 15 ports."""

import os
import signal
import time

os.environ["SLOTS"] = "5"
from harness import at_once, batch, call, instant, require, settle, split, verdict
from money_kit import CONTROL, Customer
from operator_kit import found, must, process

found([0, 1, 2, 3, 4], "--lanes=1")
customers = [Customer(f"acme{i}", 1) for i in range(3)]


def send(number, *nodes):
    for i in nodes:
        process[i].send_signal(number)


def ranges(it):
    return must("GET", f"/v1/admin/ranges?workspace={it.name}")["ranges"]


def place(it):
    it.limit(10_000)
    split(it.name, 4, pin=True)
    for index in range(4):
        wanted = {"node2", "node3", "node4"} if index == 3 else {"node0", "node1", "node2"}
        while extra := set((now := ranges(it)[index])["replicas"]) - wanted:
            to = min(wanted - set(now["replicas"]) or wanted)
            settle("POST", "/v1/admin/move", {"range": now["id"], "from": min(extra), "to": to})


def open_stream(it):
    keys, ttl = [f"s{i}" for i in range(100)], int((expiry - time.time()) * 1000)
    while any(
        a["status"] != "allowed"
        for a in batch("reserve", it.name, keys, amounts={"t": 1}, ttl_ms=ttl)
    ):
        require(time.time() < expiry, "too slow")
    hold = must("GET", f"{it.path}/holds")["holds"][2]  # The list goes through the ranges in order.
    it.stream, it.expiry = hold["key"], instant(hold["expires_at"])
    keys.remove(it.stream)
    while any(a["status"] != "released" for a in batch("release", it.name, keys)):
        require(time.time() < expiry, "too slow")
    for i in range(20):
        it.do("charge", f"w{i}", 1)
        time.sleep(0.3)


def charges(it, tag, count, amount):
    keys = [f"{tag}-{i}" for i in range(count)]
    return sum(
        a["status"] == "allowed"
        for a in batch("charge", it.name, keys, amounts={"t": amount}, seconds=0)
    )


def story(it):
    home, leader = it.home["id"], it.home["leader"]
    for turn in range(2):
        if not CONTROL:
            to = min({"node0", "node1"} - {leader})
            call(
                "POST",
                "/v1/admin/move",
                {"range": home, "from": leader, "to": to, "leader_only": True},
            )
            leader = to
        time.sleep(1)
        charges(it, f"large{turn}", 12, 9000)  # These cannot fit, and ask home.
    return sum(charges(it, f"c{turn}", 30, 200) for turn in range(2))


at_once(place, customers, 3)
expiry = time.time() + 600
at_once(open_stream, customers, 3)
for it in customers:
    it.do("report", it.stream, 3000, ttl_ms=1)
    it.home = ranges(it)[0]
time.sleep(2)
send(signal.SIGSTOP, 3, 4)
time.sleep(3)
allowed = at_once(story, customers, 3)
verdict(f"allowed charges of 200: {allowed}", min(allowed) < 10)
