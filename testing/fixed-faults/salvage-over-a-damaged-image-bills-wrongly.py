"""A salvage with a `lost` stretch, restored from complete logs, gives each workspace its bill.

Here the stretch is lost because its three disks are gone and its image in the backup has one bad
byte. The folder's keys stay. MODE=limits restores with --limits, MODE=changes with --changes.
CONTROL=1 salvages into an empty folder, where less is left, and the bills are right.
"""

import json
import os
import time

os.environ["SLOTS"] = "5"
import shutil

from full_kit import flip
from harness import SCRATCH, require, settle, tallyhall, verdict
from operator_kit import BACKUP, CONTROL, Books, backup, empty, found, kill, must, now, restore, url

MODE = os.environ.get("MODE", "limits")
founded = now()
found((0, 1, 2, 3), "--founders=4")
time.sleep(3)
books = Books()
w = "acme"
books.put(w, "tokens", 10**6)
books.put(w, "images", 10**6)
time.sleep(1.5)
for i in range(10):
    books.decide("charge", w, f"k{i}", {"tokens": 1000, "images": 1})
if MODE == "changes":
    books.decide("refund", w, "k0")
time.sleep(1.5)


def bill(node):
    rows = must("GET", f"/v1/workspaces/{w}/usage", node=node)["usage"]
    return {r["name"]: (r["used"] + r["overage"], r["refunded"]) for r in rows}


before = bill(0)
(SCRATCH / "limits.csv").write_text(tallyhall("limits", "export", "--url", url(0)).stdout)
backup()
if CONTROL:
    shutil.rmtree(BACKUP)
else:
    images = [f for f in BACKUP.glob("*.image") if w.encode() in f.read_bytes()]
    require(len(images) == 1, f"images with the workspace: {images}")
    flip(images[0], images[0].stat().st_size // 2)
dead = [int(n[4:]) for n in must("GET", f"/v1/admin/ranges?workspace={w}")["ranges"][0]["replicas"]]
(left,) = {0, 1, 2, 3} - set(dead)
kill(*dead)
done = tallyhall("backup", BACKUP, "--salvage", "--url", url(left))
require(done.returncode == 0 and "\nlost " in done.stdout, f"no lost stretch: {done}")
kill(left)

empty((4,))
changes = [{"op": "format", "version": 9, "time": founded}]
flags = ["--limits", SCRATCH / "limits.csv"] if MODE == "limits" else []
done = restore((4,), books.work, changes + ([] if flags else books.changes), *flags)
if done.returncode == 2:
    verdict(f"it names the workspace and changes nothing: {done.stderr[-400:]}", False)
require(done.returncode == 0, done.stderr)
report = json.loads(done.stdout)
print({k: report[k] for k in ("work", "undetermined", "left_out", "unsure_usage")})
after = bill(4)
resend = settle(
    "POST",
    "/v1/charge",
    {"workspace": w, "key": "k1", "amounts": {"tokens": 1000, "images": 1}},
    4,
    3,
)
verdict(
    f"(work, refunded) was {before}, and is {after}; a resend gets {resend['status']}",
    before != after or not resend.get("replayed"),
)
