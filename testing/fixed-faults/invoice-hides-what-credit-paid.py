"""Two customers who owe different sums must not have the same invoice row.

One uses 80 of a postpaid limit. The other, which is split, spends 80 of prepaid credit, and lets
some expire. The export and the `final` alert must say so.
"""

import csv
import time

from harness import eventually, tallyhall, verdict
from money_kit import Customer, ending_in, stamp
from operator_kit import found, require, url

from webhook_kit import HOOK_PORT, receive

posts = receive()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{HOOK_PORT}/", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
begun, anchor = stamp(time.time()), ending_in(30)
postpaid, prepaid = Customer("postpaid", 1), Customer("prepaid", 3)
postpaid.limit(80, "minute", anchor=anchor)
prepaid.limit(0, "minute", anchor=anchor, alert_at=[100])
prepaid.grant("trial", 7, time.time() + 5)
require(eventually(lambda: not prepaid.left(), 20), "the trial's credit did not expire")
prepaid.grant("payment", 100)
postpaid.do("charge", "a", 80)
prepaid.do("charge", "a", 80)
prepaid.next_period()
require(eventually(lambda: any(it.alert["type"] == "final" for it in posts), 30), "no final alert")

window = ("--ended-between", begun, stamp(time.time()))
export = tallyhall("export", "--name", "t", *window, "--url", url(0))
require(export.returncode == 0, f"the export failed: {export.stderr}")
rows = {row["workspace"]: row for row in csv.DictReader(export.stdout.splitlines())}
owed = {name: int(row["used"]) - int(row["from_credit"] or 0) for name, row in rows.items()}
paid = {"from_size": 0, "from_grants": 0, "from_credit": 80, "credit_expired": 7, "credit_left": 20}
final = next(it.alert["data"]["usage"] for it in posts if it.alert["type"] == "final")
told = [{name: int(row[name]) for name in paid} for row in (rows["prepaid"], final)]
verdict(
    f"they owe {owed}, and the export and the alert say {told}",
    owed != {"postpaid": 80, "prepaid": 0} or told != [paid, paid],
)
