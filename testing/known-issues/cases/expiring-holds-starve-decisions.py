"""On a split workspace whose budget is taken by holds, denials, records and commits must be decided
while holds expire.

This is the smallest load found. Three nodes are 200 ms apart (DELAY_MS=100 each way), well
within the 3 s that docs/promises.md allows. A limit of 10,000 is split 4 ways, and one long hold
has 9,600 of it. Twice a second somebody reserves 1 for 2 s and vanishes. Then come, each resent
for 40 s: 4 charges of 500, 4 records of 500, and 4 commits of 500 on holds of 1, sent 20 s
before those expire. Each kind of call has a workspace of its own, set up in the same way.

Right: the charges are denied, and the records and commits are committed, so all of the work is
billed. CONTROL=1 gives the small holds an hour to live, so none expires.
"""

import collections
import itertools
import os
import threading
import time

from harness import Cluster, at_once, call, put, require, settle, split, verdict

DELAY_MS = int(os.environ.get("DELAY_MS", 100))
SMALL_TTL_MS = 3_600_000 if os.environ.get("CONTROL") else 2_000
cluster, over = Cluster("512m", "--testing"), threading.Event()


def post(op, workspace, key, amount, seconds=40, **more):
    return settle(
        "POST",
        f"/v1/{op}",
        {"workspace": workspace, "key": key, "amounts": {"t": amount}, **more},
        seconds=seconds,
    )


def abandon(workspace):
    for i in itertools.count():
        body = {
            "workspace": workspace,
            "key": f"small{i}",
            "amounts": {"t": 1},
            "ttl_ms": SMALL_TTL_MS,
        }
        threading.Thread(target=call, args=("POST", "/v1/reserve", body), daemon=True).start()
        if over.wait(0.5):
            return


OPS = ("charge", "record", "commit")
for op in OPS:
    put(op, 10_000)
    split(op, 4)
    require(
        post("reserve", op, "long", 9_600, ttl_ms=3_600_000)["status"] == "allowed", "no long hold"
    )
for i in range(4):
    require(post("reserve", "commit", f"k{i}", 1, ttl_ms=25_000)["status"] == "allowed", "no hold")
for node in range(3):
    require(
        settle("POST", "/v1/testing/slow", {"delay_ms": DELAY_MS}, node)["status"] == "ok",
        "no delay",
    )
for op in OPS:
    threading.Thread(target=abandon, args=(op,), daemon=True).start()
time.sleep(4)


def decide(job):
    sent = time.time()
    return job[0], post(job[0], job[0], f"k{job[1]}", 500)["status"], round(time.time() - sent)


answers = at_once(decide, itertools.product(OPS, range(4)), 12)
over.set()
for op in OPS:
    print(op, ", ".join(f"{status} after {wait} s" for kind, status, wait in answers if kind == op))
wrong = [
    status for op, status, _ in answers if status != ("denied" if op == "charge" else "committed")
]
verdict(
    f"{len(wrong)} of 12 calls were not decided as they should be: {dict(collections.Counter(wrong))}",
    wrong,
)
