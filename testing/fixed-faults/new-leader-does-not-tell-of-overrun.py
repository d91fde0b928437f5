"""A charge does not take the room of a stream that expired before it, if the stream's range and home are in touch.

Three workspaces of 4 ranges have 10,000 each. The last range loses its majority. Home's leader pauses for 2 s. Meanwhile
a stream in the second range, which holds 1, reports 8,000, and that range's leader moves. Over 8 s later the stream
expires while the nodes are frozen for 3 s, and charges follow. CONTROL=1 leaves out the move. It uses 15 ports."""

import os
import signal
import threading
import time

os.environ["SLOTS"] = "5"
from harness import at_once, batch, call, eventually, require, settle, split, verdict
from money_kit import CONTROL, Customer, sleep_until
from operator_kit import found, must, process

found([0, 1, 2, 3, 4], "--lanes=1")
customers = [Customer(f"acme{i}", 1) for i in range(3)]


def send(number, *nodes):
    for i in nodes:
        process[i].send_signal(number)


def ranges(it):
    return must("GET", f"/v1/admin/ranges?workspace={it.name}")["ranges"]


def hand_over(found_range, to):
    move = {"range": found_range["id"], "from": found_range["leader"], "to": to}
    return call("POST", "/v1/admin/move", move | {"leader_only": True}, timeout=3)["status"] == "ok"


def lead(it, index, node):
    def leads():
        now = ranges(it)[index]
        return now["leader"] == node or hand_over(now, node)

    require(eventually(leads, 20), f"{node} does not lead")


def place(it):
    for index in range(4):
        wanted = {"node2", "node3", "node4"} if index == 3 else {"node0", "node1", "node2"}
        while extra := set((now := ranges(it)[index])["replicas"]) - wanted:
            to = min(wanted - set(now["replicas"]) or wanted)
            settle("POST", "/v1/admin/move", {"range": now["id"], "from": min(extra), "to": to})
    lead(it, 0, "node2")
    lead(it, 1, "node1")
    it.second = ranges(it)[1] | {"leader": "node1"}


def make(it):
    it.limit(10_000)
    split(it.name, 4, pin=True)
    place(it)


def open_stream(it):
    keys = [f"s{i}" for i in range(100)]
    for key in keys:
        it.do("reserve", key, 1, ttl_ms=max(1, int((expiry - time.time()) * 1000)))
    # The list goes through the ranges in order.
    it.stream = must("GET", f"{it.path}/holds")["holds"][37]["key"]
    keys.remove(it.stream)
    for key in keys:
        it.do("release", key)
    for i in range(20):
        it.do("charge", f"w{i}", 1)
        time.sleep(0.2)
    place(it)


def report(it):
    it.do("report", it.stream, 8000, ttl_ms=1)
    require(CONTROL or hand_over(it.second, "node0"), "the leader did not move")


def charges(it):
    batch("charge", it.name, [f"c{i}" for i in range(40)], amounts={"t": 200}, seconds=0)


at_once(make, customers, 3)
expiry = time.time() + 35
at_once(open_stream, customers, 3)
send(signal.SIGSTOP, 3, 4)
time.sleep(3)
send(signal.SIGSTOP, 2)
at_once(report, customers, 3)
time.sleep(2)
send(signal.SIGCONT, 2)
require(time.time() < expiry - 8, "too slow")
sleep_until(expiry - 1)
send(signal.SIGSTOP, 0, 1, 2)
sleep_until(expiry + 2)
threading.Timer(0.3, send, (signal.SIGCONT, 0, 1, 2)).start()
at_once(charges, customers, 3)
send(signal.SIGCONT, 3, 4)
time.sleep(4)
rows = [(row["used"], row.get("overage", 0)) for row in map(Customer.row, customers)]
verdict(f"used and overage: {rows}", any(overage for _, overage in rows))
