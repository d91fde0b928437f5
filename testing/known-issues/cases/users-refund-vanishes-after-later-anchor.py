"""A refund counts on every limit that the work counted on, and returns room in the period of its work
(docs/refunds.md).

A user is charged 400 a few seconds before the month ends. The workspace gets an anchor with a later end, and
the user's counter goes on there. The charge is refunded after the former end. The row that has the 400 must
show the refund. CONTROL=1 refunds before the former end.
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
    customer.change(plan="team", anchor=stamp(moment.replace(year=moment.year - 4).timestamp()))
    customer.do("charge", "job", 400, subject="ann")
    customer.change(anchor=stamp(ends - 86400))
    require(time.time() < ends - 2, "the set-up was too slow")
    if not CONTROL:
        sleep_until(ends + 2)
    customer.do("refund", "job")
    usage = customer.must("ok", "GET", f"{customer.path}/subjects/ann/usage")["usage"]
    print(customer.name, [(row["period_end"], row["used"], row["refunded"]) for row in usage])
    return usage[0]["remaining"]


judge(story, 1000)
