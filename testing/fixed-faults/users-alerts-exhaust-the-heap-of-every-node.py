"""No workspace's legal calls may end a node: state takes a share of the heap, and other workspaces go on (BD1, BD3, P13).

One workspace has a daily and a monthly limit for each user, with 16 thresholds, and 60,000 users, which fit heaps of 256 MB easily.
A job then bills each user once, in batches, which takes them over their thresholds. The webhook answers at once.
Nodes that have died are started again. With CONTROL=1 the limits have no `alert_at`.
"""

from bills_kit import CONTROL, charge_users, judge_survival, receive_alerts, start
from harness import put, require

nodes, _ = start(3, leaps=False, heap="256m")
receive_alerts()
for period in ("day", "month"):
    alerts = {} if CONTROL else {"alert_at": list(range(20, 100, 5))}
    put("big", 1000, period, name=period, meter="t", per="subject", **alerts)
put("other", 1000)
users = [f"user{i}" for i in range(60_000)]
require(len(charge_users(nodes, users, "first", 1)) == len(users), "the users were not all made")
allowed = charge_users(nodes, users, "second", 990, 60)
judge_survival(nodes, f"after {len(allowed)} charges")
