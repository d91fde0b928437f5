"""An export has no empty row for a period in which the limit did not exist (cli/README.md).

A sliding limit is made now, and `export --at` asks for a day 70 days ago. It must list nothing.
CONTROL=1 makes a monthly limit.
"""

from datetime import date, timedelta

from harness import URL, Nodes, put, require, tallyhall, verdict
from money_kit import CONTROL

Nodes(1).start_all()
put("acme", 1000, "month" if CONTROL else "hour", sliding=not CONTROL)
day = date.today() - timedelta(days=70)
done = tallyhall("export", "--url", URL, "--at", day)
require(done.returncode == 0, f"the export failed: {done.stderr}")
rows = done.stdout.splitlines()[1:]
verdict(f"rows from before the limit was made: {rows}", rows)
