"""A final period's bill never changes (docs/invoices.md), and a refund counts in its own period
(docs/refunds.md).

A user is charged 400 on a monthly limit. The workspace gets an anchor whose month ends a few seconds later.
Once that period reads final, the charge is refunded. The final row must stay as it was.
CONTROL=1 sets the anchor before the charge.
"""

import time
from datetime import UTC, datetime

from harness import Nodes, require
from money_kit import CONTROL, judge, plan, sleep_until, stamp

Nodes(1).start_all()
plan("team", 1000, per="subject")


def story(customer):
    ends = int(time.time()) + 8
    moment = datetime.fromtimestamp(ends, UTC)
    anchor = stamp(moment.replace(year=moment.year - 4).timestamp())

    def rows(query):
        usage = customer.must("ok", "GET", f"{customer.path}/subjects/ann/usage?{query}")["usage"]
        return [(row["period_end"], row["used"], row["refunded"], row["final"]) for row in usage]

    customer.change(plan="team", **({"anchor": anchor} if CONTROL else {}))
    customer.do("charge", "job", 400, subject="ann")
    customer.change(anchor=anchor)
    require(time.time() < ends - 2, "the set-up was too slow")
    sleep_until(ends + 3)
    before = rows(f"at={stamp(ends - 1)}")
    require(all(row[3] for row in before), f"not final: {before}")
    customer.do("refund", "job")
    after = rows(f"at={stamp(ends - 1)}")
    print(customer.name, before, "->", after, "and now", rows(""))
    return "unchanged" if before == after else "changed"


judge(story, "unchanged")
