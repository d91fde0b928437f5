"""State takes at most its budget of the heap, so that no legal call ends a node (BD1, BD3).

4,000 small workspaces, which a heap of 128 MB admits easily, are each to move to a plan of 64 limits at one instant.
If the node dies, it is started again. With CONTROL=1 the same changes have no `from`, so the node refuses those that do not fit.
"""

import collections
import time

from bills_kit import CONTROL, dead, judge_survival, leap_to, now, plan, stamp, start
from harness import at_once, put, require, settle

nodes, _ = start(leaps=False, heap="128m")
put("other", 1000)
plan("small", t={"limit": 1000, "period": "month"})
plan(
    "large",
    **{f"meter{i}": {"limit": 1000, "period": "month", "rollover": 1000} for i in range(64)},
)
due = now() + 3600


def move(i):
    path = f"/v1/workspaces/customer{i}"
    require(settle("PUT", path, {"plan": "small"})["status"] == "ok", "a workspace was refused")
    return path


paths = at_once(move, range(4000), 12)
change = {"plan": "large", **({} if CONTROL else {"from": stamp(due)})}
answers = collections.Counter(
    at_once(
        lambda path: settle("PUT", path, change, seconds=0, timeout=3)["status"],
        paths[: 600 if CONTROL else None],
        12,
    )
)
leap_to(due - 3)
deadline = time.time() + (5 if CONTROL else 60)
while time.time() < deadline and not dead(nodes):
    time.sleep(0.5)
judge_survival(nodes, f"the changes were answered {dict(answers)}; then")
