"""Work of 700 is charged under two keys. Support follows docs/failures.md, and refunds the second
key. The export that invoices are made from must then come to 700, and differ from that of a
customer who has a plan of 10,700 and really used 1,400.

CONTROL=1 charges once, and refunds nothing.
"""

import csv
import os

from harness import URL, Nodes, charge, put, require, tallyhall, verdict


def refund():
    done = tallyhall("refund", "refunded", "work-again", "--url", URL)
    require(done.returncode == 0, f"the refund failed: {done.stderr}")


def spend(workspace, key, amount):
    require(charge(workspace, key, amount)["status"] == "allowed", f"{key} was not allowed")


Nodes(flags=("--warm-up-seconds=0",)).start_all()
put("refunded", 10_000)
put("other", 10_700)
spend("other", "work", 1400)
spend("refunded", "work", 700)
if not os.environ.get("CONTROL"):
    spend("refunded", "work-again", 700)
    refund()

export = tallyhall("export", "--name", "t", "--url", URL)
require(export.returncode == 0, f"the export failed: {export.stderr}")
print(export.stdout, end="")
rows = {row.pop("workspace"): row for row in csv.DictReader(export.stdout.splitlines())}
row = rows["refunded"]
billed, alike = int(row["used"]) + int(row["overage"]) - int(row["refunded"]), row == rows["other"]
verdict(
    f"work of 700 is exported as {billed}; the row equals that of a customer who owes 1,400: {alike}",
    alike or billed != 700,
)
