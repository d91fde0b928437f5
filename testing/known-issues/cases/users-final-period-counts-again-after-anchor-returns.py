"""A final period's bill never changes, and two rows never count one charge (docs/invoices.md).

A user is charged 400 on a monthly limit. The workspace gets an anchor whose month ends a few seconds later.
Once that period reads final with the 400, the former anchor is put back. The final row must stay, and no
other row may have the 400 as used. CONTROL=1 puts a third anchor instead.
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

    def rows():
        path = f"{customer.path}/subjects/ann/usage?at={stamp(ends - 1)}"
        usage = customer.must("ok", "GET", path)["usage"]
        return [(row["period_end"], row["used"], row["final"]) for row in usage if row["used"]]

    customer.change(plan="team", anchor=stamp(ends - 86400))
    customer.do("charge", "job", 400, subject="ann")
    customer.change(anchor=stamp(moment.replace(year=moment.year - 4).timestamp()))
    require(time.time() < ends - 2, "the set-up was too slow")
    sleep_until(ends + 3)
    before = rows()
    customer.change(anchor=stamp(ends - 86400 * (2 if CONTROL else 1)))
    after = rows()
    print(customer.name, before, "->", after)
    return "billed twice" if len({row[0] for row in before + after}) > 1 else "billed once"


judge(story, "billed once")
