"""A commit sent in good time must be billed while other workers ask for the same key.

Nodes are DELAY_MS (10) apart each way. Five jobs have a hold of 8 s each. For each, WORKERS
(150) other workers resend their own `reserve` of its key until the job is over, and get
`conflict`. The owner commits 1.5 s before the expiry, and resends at once if refused. CONTROL=1
sends the same calls to as many open holds of their own. DELAY_MS=0 WORKERS=3000 needs no slow
link.
"""

import os
import threading
import time

from harness import Cluster, batch, call, instant, put, require, settle, split, usage, verdict

DELAY, WORKERS, CONTROL = (
    int(os.environ.get("DELAY_MS", 10)),
    int(os.environ.get("WORKERS", 150)),
    os.environ.get("CONTROL"),
)
cluster = Cluster("700m", "--testing")
put("w", 10**9)
split("w", 1, pin=True)  # Keeps contended-key-splits-without-end.py out of this.
for node in range(3) if DELAY else ():
    require(
        call("POST", "/v1/testing/slow", {"delay_ms": DELAY, "for_ms": 120_000}, node)["status"]
        == "ok",
        "no delay",
    )
reserve = {"workspace": "w", "amounts": {"t": 100}}
results = []
for job in (f"job{n}" for n in range(5)):
    keys, over = [f"{job}-{i}" if CONTROL else job for i in range(WORKERS)], threading.Event()
    groups = [keys[i::30] for i in range(30)]
    for group in groups if CONTROL else ():
        batch("reserve", "w", group, amounts={"t": 100}, ttl_ms=600_000)
    held = settle("POST", "/v1/reserve", {**reserve, "key": job, "ttl_ms": 8000, "owner": "first"})
    require(held.get("hold") == "open", f"no hold: {held}")

    def contend(n):
        time.sleep(n / 15)
        while not over.is_set():
            requests = [
                {"op": "reserve", **reserve, "key": key, "owner": f"w{n}-{i}"}
                for i, key in enumerate(groups[n])
            ]
            call("POST", "/v1/batch", {"requests": requests}, n % 3)
            time.sleep(0.1)

    threads = [threading.Thread(target=contend, args=(n,)) for n in range(30)]
    [thread.start() for thread in threads]
    time.sleep(instant(held["expires_at"]) - 1.5 - time.time())
    began = time.time()
    status = settle("POST", "/v1/commit", {"workspace": "w", "key": job})["status"]
    results.append((status, round(time.time() - began, 2)))
    over.set()
    [thread.join() for thread in threads]
lost = sum(status != "committed" for status, _ in results)
verdict(
    f"{results}: {lost} of 5 commits sent 1.5 s early were not billed; used {usage('w')['used']} of 500",
    lost,
)
