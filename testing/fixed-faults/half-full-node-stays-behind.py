"""A node whose index memory is over half full falls behind, and its peers restart meanwhile.

It is then sent all its records again, and must catch up though two copies do not fit.
Uses PORT to PORT + 29.
"""

import http.client
import time

from fleet import JAVA, Fleet
from harness import PORT, at_once, batch, charge, put, require, split, verdict

INDEX_MB = 2
METRIC = "tallyhall_index_memory_bytes"


def index_bytes(node):
    link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=15)
    link.request("GET", "/metrics")
    lines = link.getresponse().read().decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(METRIC))


def charge_thousands(prefix, thousands):
    def send(number):
        keys = [f"{prefix}-{number}-{i}" for i in range(1000)]
        batch("charge", "acme", keys, amounts={"t": 1})

    at_once(send, range(thousands), 4)


fleet = Fleet("--lanes=1")
fleet.found(range(3))
# Files that it has are not sent again. With another heap, it cuts its files at other keys.
fleet.stop(2)
fleet.start(2, java=f"{JAVA} -Xmx400m")
fleet.wait_ready(2)
put("acme", 10**9)
split("acme", 1, pin=True)
rounds = 0
while index_bytes(2) < INDEX_MB * 2**20 * 0.55:
    rounds += 1
    charge_thousands(rounds, 50)
fleet.stop(2)
# A peer that replays what the node has missed would send only that. Long keys fill the log sooner.
stopped_at = time.time()
while min((fleet.data(i) / "checkpoint").stat().st_mtime for i in (0, 1)) < stopped_at:
    rounds += 1
    charge_thousands(f"missed-{rounds:0200}", 5)
for i in (0, 1):
    fleet.stop(i)
    fleet.start(i)
    fleet.wait_ready(i)
fleet.start(2, **{"index-memory-mb": INDEX_MB})

caught_up = fleet.ready(2, 90)
require(any("Cannot take a snapshot" in line for line in fleet.log(2)), "the copy fitted at once")
fleet.kill(0)
replayed = caught_up and charge("acme", "1-0-0", node=2).get("replayed")
verdict(f"caught up: {caught_up}; an old key is replayed: {replayed}", not replayed)
