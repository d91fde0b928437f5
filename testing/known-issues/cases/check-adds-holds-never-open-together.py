"""`check` must not deny an amount that fits at every instant (docs/promises.md, the first reading
of P8).

A limit of 1,000,000,000 lies on two ranges. Four callers each reserve 100, work for 20 ms,
release, wait for that answer, and begin again. So there are never more than four holds, answered
or not, and nothing is used. The workspace is split 64 ways, and then another caller checks
whether 999,999,600 would fit. That is done for 40 workspaces in turn. There is no fault.

Right: every check is allowed. CONTROL=1 leaves out the second split.
"""

import collections
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, put, require, settle, split, usage, verdict

LIMIT, HOLD, CALLERS = 10**9, 100, 4
cluster, checks, keys = Cluster("768m"), collections.Counter(), itertools.count()


def one_hold_at_a_time(workspace, over):
    while not over.is_set():
        key = {"workspace": workspace, "key": f"k{next(keys)}"}
        require(
            settle("POST", "/v1/reserve", {**key, "amounts": {"t": HOLD}})["status"] == "allowed",
            "no hold",
        )
        time.sleep(0.02)
        require(
            settle("POST", "/v1/release", key)["status"] == "released", "a hold was not released"
        )


for workspace in (f"w{i}" for i in range(40)):
    put(workspace, LIMIT)
    split(workspace, 2)
    usage(workspace)
    over = threading.Event()
    with ThreadPoolExecutor(CALLERS) as pool:
        holding = [pool.submit(one_hold_at_a_time, workspace, over) for _ in range(CALLERS)]
        try:
            time.sleep(0.2)
            if not os.environ.get("CONTROL"):
                split(workspace, 64)
            answer = settle(
                "POST",
                "/v1/check",
                {"workspace": workspace, "amounts": {"t": LIMIT - CALLERS * HOLD}},
            )
        finally:
            over.set()
    for caller in holding:
        caller.result()
    figures = usage(workspace)
    require((figures["used"], figures["held"]) == (0, 0), f"something is left: {figures}")
    checks[answer["status"]] += 1
verdict(
    f"{next(keys)} holds, at most {CALLERS} at a time; checks: {dict(checks)}", checks["denied"]
)
