"""A workspace whose budget is scarce must be splittable while it is called, also if its nodes are
40 ms apart.

A limit of 10,000 is split 2 ways, and a long hold has 9,600 of it. Sixteen callers charge 500,
and are denied. Nodes are DELAY_MS (20) apart each way. The operator then splits the workspace 8
ways, and asks a second time if need be.

Right: the split answers ok. CONTROL=1 has the same callers and delay, but a limit that is ample.
"""

import collections
import itertools
import os
import threading
import time

from harness import Cluster, batch, put, require, settle, split, verdict

cluster, over, seen = Cluster("512m", "--testing"), threading.Event(), collections.Counter()
put("w", 10**12 if os.environ.get("CONTROL") else 10_000)
split("w", 2)
hold = settle(
    "POST",
    "/v1/reserve",
    {"workspace": "w", "key": "long", "amounts": {"t": 9_600}, "ttl_ms": 3_600_000},
)
require(hold["status"] == "allowed", "no hold")
for node in range(3):
    delay = {"delay_ms": int(os.environ.get("DELAY_MS", 20))}
    require(settle("POST", "/v1/testing/slow", delay, node)["status"] == "ok", "no delay")


def caller(name):
    for i in itertools.count():
        seen.update(
            a["status"]
            for a in batch(
                "charge", "w", [f"{name}-{i}-{j}" for j in range(2)], name % 3, amounts={"t": 500}
            )
        )
        if over.wait(0.01 * name):
            return


for name in range(16):
    threading.Thread(target=caller, args=(name,), daemon=True).start()
time.sleep(4)
began = time.time()
answer = settle("POST", "/v1/admin/split", {"workspace": "w", "ways": 8}, seconds=45, timeout=120)
took, ranges = time.time() - began, settle("GET", "/v1/admin/ranges?workspace=w")["ranges"]
over.set()
verdict(
    f"{answer['status']} after {took:.1f} s ({answer.get('message')}); {len(ranges)} ranges, "
    f"{sum(not each['leader'] for each in ranges)} without a leader; the callers got {dict(seen)}",
    answer["status"] != "ok",
)
