"""Workers that contend for one job's key (docs/api.md, `owner`) must not cut their workspace into
ranges, which never merge.

docs/placement.md: "No range with under 200 requests a second is split for load", and a workspace
gets "as a rule at most 64". Once a second WORKERS (150) workers each send one `reserve` of the
same key, each as its own owner. One gets the hold, and the rest `conflict`. Every JOB_SECONDS
(1) it is a new job. Default settings, no fault. CONTROL=1 gives each worker a key of its own.
WORKERS=400 JOB_SECONDS=20 SECONDS_=60 shows that it does not stop at 64.
"""

import collections
import os
import time

from harness import Cluster, call, put, require, settle, verdict

WORKERS, JOB, SECONDS = (
    int(os.environ.get(*pair)) for pair in (("WORKERS", 150), ("JOB_SECONDS", 1), ("SECONDS_", 25))
)
CONTROL = os.environ.get("CONTROL")
cluster = Cluster("700m")
put("w", 10**9)


def ranges():
    return len(settle("GET", "/v1/admin/ranges?workspace=w")["ranges"])


seen, began = collections.Counter(), time.time()
for second in range(SECONDS):
    time.sleep(max(0, began + second - time.time()))
    common = {"op": "reserve", "workspace": "w", "amounts": {"t": 1}}
    requests = [
        {
            **common,
            "key": f"job{second // JOB}" + (f"-{i}" if CONTROL else ""),
            "owner": f"worker{i}",
        }
        for i in range(WORKERS)
    ]
    answer = call("POST", "/v1/batch", {"requests": requests}, second % 3)
    seen.update(each["status"] for each in answer.get("answers", [answer]))
    if second % 10 == 9:
        print(f"after {second + 1} s: {ranges()} ranges")
rate = sum(seen.values()) / (time.time() - began + 1)
require(seen["allowed"], f"no hold was granted: {seen}")
made = ranges()
verdict(
    f"{rate:.0f} calls a second {dict(seen)}; the workspace went from 1 range to {made}",
    made > (1 if WORKERS < 200 else 64),
)
