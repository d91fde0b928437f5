"""The recipes of docs/invoices.md give the bill that the keys add up to (BL25).

The month's export is read from that page, and run for two months in a row. One customer has credit,
one has a second limit on its meter, one is downgraded, and each has a refund of the month before.
"""

import csv
import io
import re
from datetime import UTC, datetime, timedelta
from pathlib import Path

from bills_kit import Customer, leap_to, now, plan, stamp, start
from harness import SCRATCH, URL, require, tallyhall, verdict

DAY = 86_400
PAGE = Path("docs/invoices.md").read_text()


def month_after(seconds):
    first = datetime.fromtimestamp(seconds, UTC).replace(day=1, hour=0, minute=0, second=0)
    return int((first + timedelta(days=32)).replace(day=1, microsecond=0).timestamp())


def export(first):
    """Waits as long as the page says, and runs its command for the month that begins then."""
    end = month_after(first)
    leap_to(end + (int(re.search(r"Wait until the (\d)", PAGE)[1]) - 1) * DAY + 60)
    line = re.search(r"\./tallyhall (export .*) > january\.csv", PAGE)[1]
    days = iter(stamp(month + 2 * DAY)[:10] for month in (first, end))
    line = re.sub(r"2027-0[12]-03", lambda _: next(days), line)
    line = line.replace("january", str(SCRATCH / str(first))).replace("tokens", "t")
    done = tallyhall(*line.split(), "--url", URL)
    require(done.returncode == 0, done.stderr)
    return list(csv.DictReader(io.StringIO(done.stdout.lstrip("\ufeff"))))


def total(rows, customer, *columns):
    return sum(int(row[it] or 0) for row in rows if row["workspace"] == customer for it in columns)


def for_every_unit(rows, customer):
    work = total(rows, customer, "used", "overage")
    return work - total(rows, customer, "refunded", "from_credit")


start(flags=["--max-clock-jump-hours=10000"])
first = month_after(now())
second = month_after(first)
leap_to(first + 3 * DAY)
monthly = {"period": "month", "meter": "t", "soft": True}
plan("large", t={**monthly, "limit": 5_000})
plan("small", t={**monthly, "limit": 1_000})
prepaid, capped, shrinking = customers = [Customer(it) for it in ("prepaid", "capped", "shrinking")]
prepaid.limit(0, period="month", soft=True)
prepaid.grant("payment", 1_000)
capped.limit(0, period="month", soft=True)
capped.limit(10**6, name="ceiling", period="month")
shrinking.change(plan="large")
shrinking.change(plan="small", **{"from": stamp(second)})
for customer in customers:
    customer.do("record", "early", 5_200)
    customer.do("refund", "early", 50)
leap_to(second - 60)
for customer in customers:
    customer.do("record", "late", 300)
leap_to(second + 60)
for customer in customers:
    customer.do("refund", "late", 100)
    customer.do("record", "next", 1_400)
one, two = export(first), export(second)

bills = {
    "prepaid": [for_every_unit(rows, "prepaid") for rows in (one, two)],
    "capped": [for_every_unit(rows, "capped") for rows in (one, two)],
    "shrinking": [total(one, "shrinking", "overage"), total(two, "shrinking", "overage") - 100],
}
right = {"prepaid": [4_450, 1_300], "capped": [5_450, 1_300], "shrinking": [450, 300]}
verdict(f"the recipes bill {bills}, and the keys add up to {right}", bills != right)
