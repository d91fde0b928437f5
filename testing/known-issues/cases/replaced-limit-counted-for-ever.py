"""A split customer's whole limit is held. It runs into that limit, and then changes its plan
(`replace`). The nodes are 200 ms apart meanwhile, and small holds on another meter expire twice
a second. Then all calls stop, and the delay ends.

Right: the idle cluster goes quiet, as it was before (docs/replication.md, Idle ranges).
CONTROL=1 raises the limit in place of replacing it.
"""

import http.client
import itertools
import os
import threading
import time

from harness import PORT, Nodes, call, eventually, put, require, settle, split, verdict

CONTROL, DELAY_MS, WAYS = (
    os.environ.get("CONTROL"),
    int(os.environ.get("DELAY_MS", 100)),
    int(os.environ.get("WAYS", 8)),
)
nodes, over = Nodes(3, ("--testing", "--warm-up-seconds=0")).start_all(), threading.Event()


def post(op, key, amounts, **more):
    return call("POST", f"/v1/{op}", {"workspace": "w", "key": key, "amounts": amounts, **more})


def total(name):
    lines = []
    for node in range(3):
        link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=10)
        link.request("GET", "/metrics")
        lines += link.getresponse().read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def idle(when):
    names = ("tallyhall_log_write_seconds_count", "process_cpu_seconds_total")
    before = list(map(total, names))
    time.sleep(5)
    writes, cores = ((total(name) - was) / 5 for name, was in zip(names, before, strict=False))
    print(f"idle {when}: {writes:.0f} synced log writes a second, {cores:.2f} cores")
    return writes


def delay(ms):
    for node in range(3):
        require(
            settle("POST", "/v1/testing/slow", {"delay_ms": ms}, node)["status"] == "ok", "no delay"
        )


def abandon():
    for n in itertools.count():
        threading.Thread(
            target=post,
            args=("reserve", f"small{n}", {"u": 1}),
            kwargs={"ttl_ms": 2000},
            daemon=True,
        ).start()
        if over.wait(0.5):
            return


put("w", 10_000)
put("w", 10**9, name="u")
split("w", WAYS)
require(
    eventually(
        lambda: post("reserve", "long", {"t": 10_000}, ttl_ms=3_600_000)["status"] == "allowed", 20
    ),
    "no long hold",
)
time.sleep(5)
idle("before")
delay(DELAY_MS)
threading.Thread(target=abandon, daemon=True).start()
time.sleep(4)
call("GET", "/v1/workspaces/w/usage")
time.sleep(1)
print("a charge that does not fit:", post("charge", "k", {"t": 500})["status"])
put("w", 10**6, "month" if CONTROL else "year", replace=True)
time.sleep(5)
over.set()
delay(0)
time.sleep(10)
idle("10 s later")
time.sleep(30)
writes = idle("45 s later")
verdict(f"an idle cluster makes {writes:.0f} synced log writes a second", writes > 20)
