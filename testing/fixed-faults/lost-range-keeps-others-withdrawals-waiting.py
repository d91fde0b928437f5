"""A workspace that is well gets its withdrawals, however many wait for another workspace's range.

The range of one workspace loses its majority, and a node takes 120,000 withdrawals for it. In a
pause of two other nodes, it then takes 100 for a second workspace. CONTROL=1 sends only 3,000 for
the first. It uses 15 ports.
"""

import http.client
import os
import signal
import time

os.environ["SLOTS"] = "5"
from harness import PORT, eventually, first_range, put, require, settle, tallyhall, usage, verdict
from operator_kit import CONTROL, kill, log, process, start, url, wait

from withdrawals_kit import TAKEN, gate

SLOTS = range(5)


def call(workspace, count, unserved):
    def connect():
        return http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)

    return set(gate(connect, workspace, range(count), unserved))


def place(workspace, wanted):
    while extra := set((now := first_range(workspace))["replicas"]) - wanted:
        to = min(wanted - set(now["replicas"]) or wanted)
        settle("POST", "/v1/admin/move", {"range": now["id"], "from": min(extra), "to": to})


def send(number, *nodes):
    for i in nodes:
        process[i].send_signal(number)


for i in SLOTS:
    start(i, SLOTS, "--lanes=1", java="-Xmx160m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
wait("live", *SLOTS)
require(tallyhall("init", "--url", url(0)).returncode == 0, "init failed")
wait("ready", *SLOTS)
put("gone", 10**6, "lifetime")
well = next(f"w{i}" for i in range(99) if first_range(f"w{i}")["id"] != first_range("gone")["id"])
put(well, 10**6, "lifetime")
place("gone", {"node2", "node3", "node4"})
place(well, {"node0", "node1", "node2"})
require(eventually(lambda: call(well, 100, False) == {200}, 30), "the requests were not charged")
kill(3, 4)
time.sleep(2)
codes = call("gone", 3_000 if CONTROL else 120_000, True)
send(signal.SIGSTOP, 1, 2)
time.sleep(4)
codes |= call(well, 100, True)
time.sleep(3)
send(signal.SIGCONT, 1, 2)
began = time.time()
eventually(lambda: usage(well)["refunded"] == 100, 300)
refunded, given_up = usage(well)["refunded"], sum("Gave up" in line for line in log(0))
verdict(
    f"{refunded} of 100 refunded after {time.time() - began:.0f} s; {given_up} given up; {codes}",
    refunded != 100 or given_up or not codes <= TAKEN,
)
