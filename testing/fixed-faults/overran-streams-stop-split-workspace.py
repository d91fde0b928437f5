"""After an outage, a workspace with plenty of room decides again within seconds (P10, F1).

A workspace of 3 ranges and a limit of 10^12 has 20,000 streams that hold 10 and have reported 20. It then gets a
top-up. All nodes are frozen while the streams expire, over 30 s. CONTROL=1 leaves out the top-up.
FREEZE=0 leaves out the outage."""

import os
import random
import signal
import time

import harness
from harness import UNSETTLED, Nodes, at_once, charge, put, require, settle, verdict
from money_kit import CONTROL, Customer, sleep_until

STREAMS, WAYS, FREEZE = (
    int(os.environ.get(*it)) for it in (("STREAMS", 20000), ("WAYS", 3), ("FREEZE", 1))
)
nodes = Nodes(3, flags=("--lanes=1", "--warm-up-seconds=0"), java_options="-Xmx900m").start_all()
acme = Customer("acme", 1)
acme.limit(10**12)
harness.split("acme", WAYS, pin=True)
put("other", 1000)
first = time.time() + 30


def ttl():
    return int((first - time.time() + 30 * random.random()) * 1000)


def send(requests):
    while requests:
        answers = settle("POST", "/v1/batch", {"requests": requests})["answers"]
        requests = [r for r, a in zip(requests, answers, strict=True) if a["status"] in UNSETTLED]


for i in range(0, STREAMS, 1000):
    keys = [{"workspace": "acme", "key": f"k{j}"} for j in range(i, i + 1000)]
    send([{**key, "op": "reserve", "amounts": {"t": 10}, "ttl_ms": ttl()} for key in keys])
    send([{**key, "op": "report", "amounts": {"t": 20}, "ttl_ms": 1} for key in keys])
if not CONTROL:
    acme.grant("top-up", 5)
require(time.time() < first - 1, "too slow")
for number, at in ((signal.SIGSTOP, first - 0.5), (signal.SIGCONT, first + 31)):
    sleep_until(at)
    for process in nodes.process.values() if FREEZE else ():
        process.send_signal(number)
began = time.time()
charge("other", "k")
other = time.time() - began
answers = at_once(lambda i: charge("acme", f"c{i}", seconds=300)["status"], range(12), 12)
took = time.time() - began
row = settle("GET", "/v1/workspaces/acme/usage", seconds=300)["usage"][0]
verdict(
    f"another tenant waited {other:.1f} s; acme's charges {took:.1f} s ({set(answers)}), and its usage "
    f"{time.time() - began:.1f} s (used {row['used']})",
    took > other + 10,
)
