"""Right: the steps "At the end of a month" in docs/invoices.md work as written: "Wait for a day after
the month ends", and then export the window that ends on the 3rd.

The script reads the wait from the page, and sets the node's clock to a minute after it.
CONTROL=1 waits for two days.
"""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import SCRATCH, charge, eventually, is_healthy, put, require, settle, verdict
from operator_kit import found
from trial_kit import CONTROL, cli

page = Path("docs/invoices.md").read_text()
days = 1 if re.search(r"1\. Wait for (a|one) day", page) and not CONTROL else 2
found([0], "--max-clock-jump-hours=10000")
put("acme", 1000)
require(charge("acme", "k", 7)["status"] == "allowed", "the charge failed")

now = datetime.now(UTC)
start = now.replace(day=1, hour=0, minute=0, second=0, microsecond=0)
end = (start + timedelta(days=32)).replace(day=1)
then = end + timedelta(days=days, minutes=1)
ahead = {"ms": int((then - now).total_seconds() * 1000)}
require(settle("POST", "/v1/testing/skew", ahead)["status"] == "ok", "the clock was not set")


def as_of():
    return settle("GET", "/v1/workspaces").get("as_of", "")


require(eventually(lambda: is_healthy("ready") and as_of() >= f"{then:%F}", 30), "no new time")

window = [f"{month:%Y-%m}-03" for month in (start, end)]
result = cli(
    "export", "--period", "month", "--ended-between", *window, "--set-aside", SCRATCH / "rest.json"
)
print(result.stderr.strip().replace(str(SCRATCH), ""))
rows = result.stdout.count('"acme"')
verdict(
    f"{days} days after the month, the export exits with {result.returncode} and has {rows} of 1 rows",
    rows != 1,
)
