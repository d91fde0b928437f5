"""A salvage with a `lost` stretch, restored from complete logs, keeps every refund off the invoice.

acme is split in 2, has 40 charges and refunds 6, and is split in 8. Then the three disks of
the slice that made some of the refunds are lost, and the other ranges keep one replica.
CONTROL=1 splits it in 8 before the refunds. EARLIER=1 salvages over a backup from before
the work.
"""

import json
import os
import time

os.environ["SLOTS"] = "5"
from harness import eventually, require, settle, split, tallyhall, verdict
from operator_kit import BACKUP, CONTROL, Books, backup, empty, found, kill, must, now, restore, url

# None of these ends up in the lost slice, which would get the workspace named.
REFUNDED = (0, 1, 3, 4, 5, 6)
founded = now()
found((0, 1, 2, 3), "--founders=4")
books = Books()
books.changes.append({"op": "format", "version": 9, "time": founded})
books.put("acme", "t", 10**6)
time.sleep(1.5)


def ranges():
    return must("GET", "/v1/admin/ranges?workspace=acme")["ranges"]


def bill(node):
    (row,) = must("GET", "/v1/workspaces/acme/usage", node=node)["usage"]
    return {name: row[name] for name in ("used", "overage", "refunded")}


split("acme", 2)
edge = ranges()[1]["first"]
if os.environ.get("EARLIER"):
    backup()
if CONTROL:
    split("acme", 8)
for i in range(40):
    books.decide("charge", "acme", f"k{i}", {"t": 100})
for i in REFUNDED:
    books.decide("refund", "acme", f"k{i}")
split("acme", 8)
time.sleep(2)


def placed():
    """Node 0 will survive. It gets every range of acme but that slice."""
    right = True
    for each in ranges():
        has, should = "node0" in each["replicas"], each["first"] != edge
        if has != should:
            (spare,) = {f"node{i}" for i in range(4)} - set(each["replicas"][:3])
            move = {
                "range": each["id"],
                "from": "node0" if has else each["replicas"][0],
                "to": spare,
            }
            settle("POST", "/v1/admin/move", move, seconds=5)
            right = False
    return right


require(eventually(placed, 60), f"not placed: {ranges()}")
time.sleep(2)
before = bill(0)
require(placed(), "a range has moved back")
kill(1, 2, 3)
done = tallyhall("backup", BACKUP, "--salvage", "--url", url(0))
lost = [
    line
    for line in done.stdout.splitlines()
    if line.startswith(("lost", "earlier")) and edge in line
]
require(done.returncode == 0 and lost, f"the slice is not lost: {done.stderr[-300:]}")
kill(0)
empty((4,))
done = restore((4,), books.work, books.changes)
if done.returncode == 2:
    verdict(f"it names the workspace and changes nothing: {done.stderr[-400:]}", False)
require(done.returncode == 0, done.stderr)
report = json.loads(done.stdout)
print({k: report[k] for k in ("work", "undetermined", "left_out", "unsure_usage")})
after = bill(4)
again = [settle("POST", "/v1/refund", {"workspace": "acme", "key": f"k{i}"}, 4) for i in REFUNDED]
print(
    "refunds that replay:", sum(bool(each.get("replayed")) for each in again), "and then", bill(4)
)
verdict(f"the bill was {before}, and is {after}", before != after)
