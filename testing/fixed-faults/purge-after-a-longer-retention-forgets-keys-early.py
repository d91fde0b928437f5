"""A purge takes an hour longer than the retention (LM18, api/http.md), and until then keys replay (P1, P3) and rows stay (BL21).

The cluster has run with 24 hours, and is restarted with --retention-hours=168. Only then does a customer make 20 charges, and is
purged. 48 hours later the keys are resent with their first_sent_at, and a reader of the feed goes on from before the charges.
Right: every key gets its first decision, and the feed has the 20 rows. CONTROL=1 has 168 hours from the start. Needs cc.
"""

import os
import time

from harness import batch, require, settle, verdict
from retention_kit import AgingNodes

WEEK = "--retention-hours=168"
nodes = AgingNodes(*([WEEK] if os.environ.get("CONTROL") else []))
plan = {"default": True, "itemise": True, "limits": {"t": {"limit": 1000, "period": "month"}}}
require(settle("PUT", "/v1/plans/free", plan)["status"] == "ok", "no plan")
if os.environ.get("CONTROL"):
    nodes.traffic()
    nodes.pass_hours(30)
else:
    nodes.forget(30)
    nodes.flags += (WEEK,)
for i in range(3):
    nodes.stop(i)
    nodes.start(i, **nodes.environment)
    nodes.wait_ready()
time.sleep(5)


def read_feed(cursor=None):
    rows, until = [], nodes.instant()[:19]
    for _ in range(300):
        page = settle("GET", "/v1/feed?workspace=acme" + (f"&cursor={cursor}" if cursor else ""))
        require(page["status"] == "ok", f"the feed: {page}")
        rows, cursor = rows + page["rows"], page["next_cursor"]
        if page["complete_through"][:19] > until:
            return rows, cursor
        time.sleep(0.05)
    require(False, "the feed did not catch up")


_, cursor = read_feed()
keys, fields = [f"k{i}" for i in range(20)], {"amounts": {"t": 1}, "first_sent_at": nodes.instant()}
first = batch("charge", "acme", keys, **fields)
require(all(answer["status"] == "allowed" for answer in first), first[0])
require(settle("DELETE", "/v1/workspaces/acme?purge=true")["status"] == "ok", "no purge")
for hours in (47, 0.5, 0.5):
    nodes.pass_hours(hours)
    time.sleep(2)

rows, _ = read_feed(cursor)
again = batch("charge", "acme", keys, **fields)
print(first[0], again[0], sep="\n")
twice = sum(
    b["status"] == "allowed" and a["decided_at"] != b["decided_at"]
    for a, b in zip(first, again, strict=False)
)
same = sum(a["decided_at"] == b.get("decided_at") for a, b in zip(first, again, strict=False))
verdict(
    f"48 hours into a retention of 168: {same} of 20 keys replayed, {twice} were charged again, and the feed gave {len(rows)} of 20 rows",
    same < 20 or len(rows) != 20,
)
