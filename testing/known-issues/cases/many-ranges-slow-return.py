"""A node that was away for half a minute under load catches up, also in a cluster with 4,096 small
ranges.

docs/replication.md has three nodes with 10,000 ranges ready in 14 to 23 s. Here there are four
workspaces of 1,024 ways, with a few MB of keys in all, on the JVM's default options. One node is
stopped cleanly while callers reserve, for long enough that the others drop the log that it
missed. Then all load ends and it is started again. It must be ready within 90 s.

With CONTROL=1 the workspaces have 16 ways, and all else is the same. Argument: [WAYS].
"""

import os
import re
import sys
import time
import urllib.request

from harness import (
    PORT,
    Nodes,
    at_once,
    batch,
    call,
    eventually,
    is_healthy,
    put,
    require,
    split,
    verdict,
)

WAYS = int(sys.argv[1]) if len(sys.argv) > 1 else 16 if os.environ.get("CONTROL") == "1" else 1024
nodes = Nodes(3, ("--warm-up-seconds=0",), "-Xmx1g").start_all()
for n in range(4):
    put(f"w{n}", 10**12)
    split(f"w{n}", WAYS)


def metric(name):
    text = (
        urllib.request.urlopen(f"http://127.0.0.1:{PORT + 2}/metrics", timeout=30).read().decode()
    )
    return float(re.search(rf"^tallyhall_{name} (\S+)", text, re.M)[1])


def reserve(n):
    """Long keys only make the log grow sooner."""
    keys = [f"{n}-{k:0240}" for k in range(1000)]
    return sum(
        a["status"] == "allowed"
        for a in batch("reserve", f"w{n % 4}", keys, n % 2, amounts={"t": 1}, ttl_ms=500)
    )


nodes.stop(2)
began = time.time()
allowed = sum(at_once(reserve, range(170), 3))
require(allowed > 120_000, f"only {allowed} reservations were allowed")
time.sleep(3)
print(f"node2 was away for {time.time() - began:.0f} s, and missed {allowed} reservations")

nodes.start(2)
began = time.time()
ready = eventually(lambda: is_healthy("ready", 2), 90)
waited = time.time() - began
copies = sum("Installed a snapshot" in line for line in nodes.log(2))
require(copies, "node2 needed no snapshot")
left, busy = metric("recovering_replicas"), metric("decision_thread_busy_seconds_total")
state = call("GET", "/v1/admin/status").get("state")
verdict(
    f"{'ready' if ready else 'NOT ready'} after {waited:.0f} s: {copies} ranges copied, {left:.0f} of {metric('replicas'):.0f}"
    f" still recovering; its decision thread ran for {busy:.0f} s; status says {state}",
    not ready,
)
