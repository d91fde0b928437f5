"""Usage reads of a split workspace whose per-minute limits are a day old must not stop other
workspaces.

A split workspace keeps 25 hours of periods, 1,500 for a limit by the minute, and each look-up of
a past period decodes them all on the node's decision thread. The script ages one workspace (a
month's limit and two by the minute, split 4 ways) by 25 hours, in 38 jumps of all clocks by 40
minutes. After each it reads the last minutes, which stores them as traffic would. There is no
fault after that. For 20 s, ten times a second, a dashboard then reads that workspace's last 39
minutes (78 rows), while 12 other workspaces charge.

Right: every read is answered, and no other workspace's charge waits 1 s. CONTROL=1 makes the
same jumps and the same reads of 78 rows, but the workspace is only 80 minutes old.
"""

import collections
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import (
    Cluster,
    at_once,
    call,
    charge,
    eventually,
    instant,
    put,
    require,
    settle,
    split,
    verdict,
)

JUMPS, SECONDS, READS_PER_S = 38, 20, float(os.environ.get("READS_PER_S", 10))
FIRST_JUMP = JUMPS - 2 if os.environ.get("CONTROL") else 0
cluster, ahead = Cluster("1g", "--testing"), 0
others = [f"other{i}" for i in range(12)]


def last_minutes():
    now = int(time.time() + ahead)
    start, end = (datetime.fromtimestamp(t, UTC).strftime("%FT%TZ") for t in (now - 39 * 60, now))
    return f"/v1/workspaces/hot/usage?ended_from={start}&ended_before={end}"


def has_followed(workspace):
    answer = call("POST", "/v1/check", {"workspace": workspace, "amounts": {"t": 1}})
    return answer["status"] == "allowed" and instant(answer["decided_at"]) > time.time() + ahead - 5


for other in others:
    put(other, 10**12)
for jump in range(JUMPS):
    if jump == FIRST_JUMP:
        put("hot", 10**12)
        put("hot", 10**9, "minute", name="tokens-a-minute", meter="t")
        put("hot", 10**9, "minute", name="requests-a-minute", meter="r")
        split("hot", 4)
    ahead += 40 * 60
    for node in range(3):
        require(
            settle("POST", "/v1/testing/skew", {"ms": ahead * 1000}, node)["status"] == "ok",
            "no jump",
        )
    require(
        eventually(lambda: has_followed("hot" if jump >= FIRST_JUMP else others[0]), 20),
        "the time did not follow",
    )
    if jump >= FIRST_JUMP:
        require(settle("GET", last_minutes())["status"] == "ok", "the minutes were not read")
time.sleep(8)
require(cluster.wait_ready(30), "the cluster is not ready")
began = time.time()
rows = len(settle("GET", last_minutes())["usage"])
print(f"one read of {rows} rows on the idle cluster takes {1000 * (time.time() - began):.0f} ms")
began, waits, reads = time.time(), [], collections.Counter()


def neighbour(i):
    for key in itertools.count():
        sent = time.time()
        if sent > began + SECONDS:
            return
        status = charge(others[i], f"k{key}", node=i % 3, seconds=60)["status"]
        waits.append(time.time() - sent if status == "allowed" else 60)
        time.sleep(0.05)


def read(i):
    time.sleep(max(0, began + i / READS_PER_S - time.time()))
    reads[call("GET", last_minutes(), node=i % 3)["status"]] += 1


with ThreadPoolExecutor(12) as pool:
    charging = pool.map(neighbour, range(12))
    at_once(read, range(int(SECONDS * READS_PER_S)), 100)
    list(charging)
verdict(
    f"reads: {dict(reads)}; other workspaces: {len(waits)} charges in {SECONDS} s, "
    f"{sum(wait > 1 for wait in waits)} waited over 1 s, the worst {max(waits):.1f} s; dead nodes: {cluster.dead()}",
    max(waits) > 1 or set(reads) != {"ok"},
)
