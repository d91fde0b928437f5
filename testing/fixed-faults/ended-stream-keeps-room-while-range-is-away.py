"""While a range is away, a stream that has ended keeps no room back from the other ranges (docs/streams.md).

Two workspaces of 4 ranges have 10,000 each. The last range loses its majority. A stream in the second range, which
holds 1, then reports 8,500 and is released, so that nothing is held or billed. Charges of 50 follow.
CONTROL=1 leaves out the report. It uses 15 ports."""

import os
import signal
import time

os.environ["SLOTS"] = "5"
from harness import at_once, batch, settle, split, verdict
from money_kit import CONTROL, Customer
from operator_kit import found, must, process

found([0, 1, 2, 3, 4], "--lanes=1")
customers = [Customer(f"acme{i}", 1) for i in range(2)]


def ranges(it):
    return must("GET", f"/v1/admin/ranges?workspace={it.name}")["ranges"]


def place(it):
    for index in range(4):
        wanted = {"node2", "node3", "node4"} if index == 3 else {"node0", "node1", "node2"}
        while extra := set((now := ranges(it)[index])["replicas"]) - wanted:
            to = min(wanted - set(now["replicas"]) or wanted)
            settle("POST", "/v1/admin/move", {"range": now["id"], "from": min(extra), "to": to})


def open_stream(it):
    it.limit(10_000)
    split(it.name, 4, pin=True)
    keys = [f"s{i}" for i in range(100)]
    for key in keys:
        it.do("reserve", key, 1, ttl_ms=600_000)
    # The list goes through the ranges in order.
    it.stream = must("GET", f"{it.path}/holds")["holds"][37]["key"]
    keys.remove(it.stream)
    for key in keys:
        it.do("release", key)


def story(it):
    if not CONTROL:
        it.do("report", it.stream, 8500)
    it.do("release", it.stream)
    time.sleep(5)
    answers = batch("charge", it.name, [f"c{i}" for i in range(40)], amounts={"t": 50}, seconds=0)
    return sum(answer["status"] == "allowed" for answer in answers)


at_once(open_stream, customers, 2)
at_once(place, customers, 2)
at_once(place, customers, 2)
for i in (3, 4):
    process[i].send_signal(signal.SIGSTOP)
time.sleep(3)
allowed = at_once(story, customers, 2)
verdict(
    f"allowed of 40 charges, of which about 30 are in live ranges: {allowed}", min(allowed) < 15
)
