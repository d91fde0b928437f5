"""Once `status` names no wait, a workspace's calls are decided (P11, OP19).

A workspace is split in two. A disk of its slice is copied while records there wait for their home.
Those and later ones are decided. A vouch then takes the slice back to that copy, while its home keeps
everything. With CONTROL=1 the node that is vouched for keeps its current disk.
"""

import collections
import time

from fleet import CONTROL, say, status
from harness import UNSETTLED, at_once, call, put, require, settle, verdict
from runbook_kit import RewoundRange


def record(key, seconds=20, node=3):
    body = {"workspace": "w", "key": key, "amounts": {"t": 700}}
    return settle("POST", "/v1/record", body, node, seconds)["status"]


def records(prefix, **how):
    keys = [f"{prefix}-{i}" for i in range(12)]
    return dict(collections.Counter(at_once(lambda key: record(key, **how), keys, 12)))


cluster = RewoundRange(False, lambda: put("w", 1000))
cluster.hide()
require(records("early") == {"committed": 12}, "the workspace does not decide")
cluster.nodes.pause(3, 4)
requests = [
    {"op": "record", "workspace": "w", "key": f"pending-{i}", "amounts": {"t": 700}}
    for i in range(12)
]
call("POST", "/v1/batch", {"requests": requests}, 2, 0.5)
cluster.copy_disk()
cluster.nodes.resume(3, 4)
for prefix in ("pending", "later", "last"):
    require(records(prefix) == {"committed": 12}, "the workspace does not decide")
    time.sleep(1)
say("vouches:", cluster.vouch(not CONTROL))
answers = records("new", seconds=30)
read = settle("GET", "/v1/workspaces/w/usage", node=3, seconds=5)["status"]
stalled = sum(answers.get(word, 0) for word in UNSETTLED)
health = status(3)
verdict(
    f"after 30 s new records have {answers} and a read gets {read}; "
    f"status is {health.get('state')} with {len(health.get('unavailable', []))} waits",
    stalled or read != "ok",
)
