"""Charges may go ahead of a stream that overran and expired, and all work is billed once (docs/streams.md).

Three workspaces of 4 ranges have 10,000 each. The last range loses its majority. A stream in the second range, which
holds 1, then reports 8,000, and 12 s later expires while the other three nodes are frozen for 3 s. Charges follow.
CONTROL=1 reports before that range goes away. FREEZE=0 leaves out the freeze, and charges 0.3 s after the expiry.
It uses 15 ports."""

import os
import signal
import threading
import time

os.environ["SLOTS"] = "5"
from harness import at_once, batch, instant, require, settle, split, verdict
from money_kit import CONTROL, Customer, sleep_until
from operator_kit import found, must, process

found([0, 1, 2, 3, 4], "--lanes=1")
customers = [Customer(f"acme{i}", 1) for i in range(3)]
CHARGES = [[f"c{turn}-{i}" for i in range(40)] for turn in range(2)]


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
    hold = must("GET", f"{it.path}/holds")["holds"][
        37
    ]  # The list goes through the ranges in order.
    it.stream, it.expiry = hold["key"], instant(hold["expires_at"])
    keys.remove(it.stream)
    while any(a["status"] != "released" for a in batch("release", it.name, keys)):
        require(time.time() < expiry, "too slow")
    for i in range(20):
        it.do("charge", f"w{i}", 1)
        time.sleep(0.3)


def report():
    at_once(lambda it: it.do("report", it.stream, 8000, ttl_ms=1), customers, 3)


def charges(it):
    sleep_until(it.expiry + 0.3)
    for keys in CHARGES:
        batch("charge", it.name, keys, amounts={"t": 200}, seconds=0)


def all_work(it):
    """A finish-only resend says whether each charge was made."""
    answers = batch(
        "charge", it.name, [*CHARGES[0], *CHARGES[1]], amounts={"t": 200}, finish_only=True
    )
    return 20 + 8000 + 200 * sum(answer["status"] == "allowed" for answer in answers)


at_once(place, customers, 3)
expiry = time.time() + 24
at_once(open_stream, customers, 3)
if CONTROL:
    report()
    time.sleep(2)
send(signal.SIGSTOP, 3, 4)
time.sleep(3)
if not CONTROL:
    report()
require(time.time() < expiry - 3, "too slow")
if os.environ.get("FREEZE") != "0":
    sleep_until(expiry - 1)
    send(signal.SIGSTOP, 0, 1, 2)
    sleep_until(expiry + 2)
    threading.Timer(0.3, send, (signal.SIGCONT, 0, 1, 2)).start()
at_once(charges, customers, 3)
send(signal.SIGCONT, 3, 4)
time.sleep(4)
work = [all_work(it) for it in customers]
rows = [(row["used"], row.get("overage", 0)) for row in map(Customer.row, customers)]
expected = [(min(each, 10_000), max(0, each - 10_000)) for each in work]
verdict(f"used and overage: {rows}, for work of {work}", rows != expected)
