"""An expiring hold commits its reported totals, and stops counting within a second (docs/promises.md).

A split customer with credit has one hold open across midnight, and then starts 20,000 streams, which each
report 1. The node is down while they expire. Soon after it is back, a read must show all that work and
nothing held. CONTROL=1 leaves out the hold across midnight.
"""

import os
import re
import time
from urllib.request import urlopen

from harness import URL, Nodes, call, end, require, settle, verdict
from money_kit import CONTROL, Customer, stamp

HOLDS, WAIT = int(os.environ.get("HOLDS", 20_000)), int(os.environ.get("WAIT", 60))
SPREAD_MS = int(os.environ.get("SPREAD_MS", 60_000))
nodes = Nodes(1, ("--testing", "--max-clock-jump-hours=100"), "-Xmx2g").start_all()
midnight = (int(time.time()) // 86400 + 2) * 86400
nodes.set_clocks(stamp(midnight - 300))
customer = Customer("quillbyte", int(os.environ.get("WAYS", 3)))
customer.limit(10**6, "day")
customer.grant("paid", 1000)
if not CONTROL:
    customer.do("reserve", "overnight", 10, ttl_ms=7_200_000)
nodes.set_clocks(stamp(midnight + 60))


def send(op, status, numbers, amount, ttl_ms):
    common = {"op": op, "workspace": customer.name, "amounts": {"t": amount}}
    requests = [common | {"key": f"job{i}", "ttl_ms": ttl_ms(i)} for i in numbers]
    for _ in range(20):
        answers = settle("POST", "/v1/batch", {"requests": requests})["answers"]
        if all(answer["status"] == status for answer in answers):
            return
    require(False, answers[0])


for first in range(0, HOLDS, 500):
    numbers = range(first, first + 500)
    send("reserve", "allowed", numbers, 2, lambda i: 120_000 + i * SPREAD_MS // HOLDS)
    send("report", "reported", numbers, 1, lambda i: 1)
end(nodes.process[0])
nodes.start_all()
nodes.set_clocks(stamp(midnight + 240 + SPREAD_MS / 1000))
began = time.time()
while (answer := settle("GET", f"{customer.path}/usage", seconds=8))["status"] != "ok":
    metrics = urlopen(f"{URL}/metrics").read().decode()
    holds = re.findall(r"^tallyhall_\w*(?:holds|claims)\w* .*", metrics, re.M)
    print(f"after {time.time() - began:.0f} s: {answer['status']}", *holds)
    if time.time() > began + WAIT:
        break
took = time.time() - began
charges = [
    call("POST", "/v1/charge", {"workspace": customer.name, "key": f"c{n}", "amounts": {"t": n}})[
        "status"
    ]
    for n in (1, 1_000_000 - HOLDS)
]
rows = [(row["used"], row["held"]) for row in answer.get("usage", [])]
figure = (
    f"after {took:.1f} s: {answer['status']} {rows}; a small and a large charge that fit: {charges}"
)
verdict(figure, took > 10 or rows != [(HOLDS, 0)])
