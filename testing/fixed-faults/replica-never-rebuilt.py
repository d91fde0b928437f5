"""A replaced node must catch up, even on a workspace whose state is larger than 16 MiB.

The state is 70,000 open holds with keys of 255 bytes. CONTROL=1 takes a tenth of them.
"""

import os
import time

from harness import (
    Cluster,
    batch,
    call,
    eventually,
    first_range,
    put,
    require,
    settle,
    split,
    verdict,
)

HOLDS = 7_000 if os.environ.get("CONTROL") == "1" else 70_000
cluster = Cluster("2g")
put("w", HOLDS)
split("w", 1, pin=True)


def are_held(first):
    keys = [f"{k:0255}" for k in range(first, first + 500)]
    answers = batch("reserve", "w", keys, amounts={"t": 1}, ttl_ms=3_600_000)
    return all(answer["status"] == "allowed" for answer in answers)


for first in range(0, HOLDS, 500):
    require(eventually(lambda: are_held(first), 40), f"only {first} holds were taken")
print(first_range("w"))
cluster.replace(2)
began = time.time()
ready = cluster.wait_ready(60)
waited = time.time() - began
print(call("GET", "/v1/admin/status"), cluster.log(2)[-1], sep="\n")
cluster.kill(1)
print(
    "usage, with another node down:", settle("GET", "/v1/workspaces/w/usage", seconds=8)["status"]
)
verdict(f"replaced node {'ready' if ready else 'NOT ready'} after {waited:.0f} s", not ready)
