"""`check` calls all go to one position of a workspace's home, so splitting cannot spread them, and
must stop (docs/placement.md: "as a rule at most 64" ranges, which never merge). Default
settings, no fault: three callers send batches of checks for 50 s. It needs cores for over 20,000
a second. CONTROL=1 sends look-ups of distinct keys, which do spread.
"""

import os
import threading
import time

from harness import Cluster, call, put, require, settle, verdict

cluster = Cluster("700m")
put("w", 10**9)


def ranges():
    return settle("GET", "/v1/admin/ranges?workspace=w")["ranges"]


done, began, seconds = [], time.time(), int(os.environ.get("SECONDS_", 50))


def kind(i):
    return (
        {"op": "lookup", "key": f"k{i}"}
        if os.environ.get("CONTROL")
        else {"op": "check", "amounts": {"t": 1}}
    )


def caller(node):
    body = {"requests": [{"workspace": "w", **kind(node * 1000 + i)} for i in range(1000)]}
    while time.time() < began + seconds:
        done.append(len(call("POST", "/v1/batch", body, node).get("answers", ())))


threads = [threading.Thread(target=caller, args=(node,)) for node in range(3)]
[thread.start() for thread in threads]
while time.time() < began + seconds - 5:
    time.sleep(10)
    print(f"after {time.time() - began:.0f} s: {len(ranges())} ranges")
[thread.join() for thread in threads]
rate, made = sum(done) / seconds, len(ranges())
require(rate > 22_000, f"only {rate:.0f} calls a second")
verdict(f"{rate:.0f} calls a second: {made} ranges", made > 64)
