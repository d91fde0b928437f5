"""An export for invoices skips no period that ended in its window, or else fails (cli/README.md).

A customer uses 700 in January, and is purged in that month. January's export must have that usage,
or say that some is missing. It says nothing. CONTROL=1 deletes the workspace without a purge.
"""

import time
from datetime import date

from harness import URL, Nodes, tallyhall, verdict
from money_kit import CONTROL, Customer

year = date.today().year + 1
nodes = Nodes(1).start_all()
nodes.set_clocks(f"{year}-01-10T00:00:00Z")
customer = Customer("acme", 1)
customer.limit(1000)
customer.do("charge", "job", 700)
customer.must("ok", "DELETE", customer.path + ("" if CONTROL else "?purge=true"))
for day in "01-15", "01-20", "02-04":
    nodes.set_clocks(f"{year}-{day}T00:00:00Z")
    time.sleep(3)
done = tallyhall("export", "--url", URL, "--ended-between", f"{year}-01-03", f"{year}-02-03")
rows = done.stdout.splitlines()[1:]
verdict(
    f"the export exits {done.returncode} with the rows {rows}, and says {done.stderr!r}",
    done.returncode == 0 and not rows and "purge" not in done.stderr,
)
