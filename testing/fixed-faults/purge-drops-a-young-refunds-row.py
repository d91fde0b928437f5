"""Following the feed's cursor gives each row once, or else too_old (BL18, BL21). Rows are kept for 24 hours.

A customer is deleted with purge=true, and 23 hours later its last charge is refunded. The feed's reader is down for the next three hours.
Right: it then gets the refund's row, or the refund was refused. CONTROL=1 deletes without purge. Needs cc.
"""

import os
import time

from harness import charge, put, require, settle, verdict
from retention_kit import AgingNodes

nodes = AgingNodes()


def read_feed(cursor=None):
    rows, until = [], nodes.instant()[:19]
    for _ in range(300):
        page = settle("GET", "/v1/feed" + (f"?cursor={cursor}" if cursor else ""))
        require(page["status"] == "ok", f"the feed: {page}")
        rows, cursor = rows + page["rows"], page["next_cursor"]
        if page["complete_through"][:19] > until:
            return [row["type"] for row in rows], cursor
        time.sleep(0.05)
    require(False, "the feed did not catch up")


put("acme", 1000)
require(settle("PUT", "/v1/workspaces/acme", {"itemise": True})["status"] == "ok", "not itemised")
require(charge("acme", "k", 700)["status"] == "allowed", "no charge")
rows, cursor = read_feed()
require(rows == ["billed"], rows)
purge = "" if os.environ.get("CONTROL") else "?purge=true"
require(settle("DELETE", "/v1/workspaces/acme" + purge)["status"] == "ok", "not deleted")
nodes.pass_hours(23)
_, cursor = read_feed(cursor)
refund = settle("POST", "/v1/refund", {"workspace": "acme", "key": "k"})
print(refund)
for hours in (2.5, 0.5):
    nodes.pass_hours(hours)
    time.sleep(2)
rows, _ = read_feed(cursor)
verdict(
    f"the refund was answered {refund['status']}, and a cursor three hours old gave the rows {rows}, with no too_old",
    refund["status"] == "refunded" and rows != ["refunded"],
)
