"""An invoice export must fail unless every period of its window is still kept (BL27, BL26).

A daily limit with rollover (or with credit) has 100 of work on each of 46 days. The customer then gets a new anchor,
which replaces the limit. The window of all those days must either be refused or have all 4,600.
With CONTROL=1 the limits have neither rollover nor credit.
"""

import json

from bills_kit import CONTROL, HOUR, Customer, leap_to, now, stamp, start
from harness import URL, require, settle, tallyhall, verdict

DAY, DAYS = 24 * HOUR, 46
start()
first = (now() // DAY + 1) * DAY
leap_to(first + 60)
rolls, prepaid = Customer("rollover"), Customer("credit")
rolls.limit(1000, period="day", rollover=0 if CONTROL else 500)
prepaid.limit(50, period="day", soft=True)
if not CONTROL:
    prepaid.grant("payment", 1_000_000)
for day in range(DAYS):
    for customer in (rolls, prepaid):
        customer.do("charge", f"day{day}", 100)
    leap_to(first + (day + 1) * DAY + 60)
since, before = stamp(first), stamp(first + DAYS * DAY + 1)
read = {}
for customer in (rolls, prepaid):
    window = f"{customer.path}/usage?ended_from={since}&ended_before={before}"
    require(
        settle("GET", window)["status"] == "invalid", "the window was not too long to begin with"
    )
    customer.change(anchor=stamp(now() - 1))
    answer = settle("GET", window)
    work = sum(row["used"] + row["overage"] for row in answer.get("usage", []))
    read[customer.name] = work if answer["status"] == "ok" else answer["status"]
done = tallyhall("export", "--name", "t", "--ended-between", since, before, "--json", "--url", URL)
exported = "failed"
if done.returncode == 0:
    rows = json.loads(done.stdout)
    exported = sum(row["used"] + row["overage"] for row in (rows.get("usage", rows)))
verdict(
    f"each did {100 * DAYS} of work; the reads of the window gave {read}, and the export of both {exported}",
    exported not in ("failed", 200 * DAYS)
    or any(it not in ("invalid", 100 * DAYS) for it in read.values()),
)
