"""A customer who signs up again after a purge is still a customer after a restore.

Each is deleted with purge. A daily job sends that DELETE again 24.5 hours later, while the purge
is still under way, and logs it. The purge ends. The customer returns and is charged.
- early: the backup has its purge.
- late: it is purged after the backup.
With CONTROL=1 the DELETE is sent only once. With CREDIT=1 the customer also buys credit."""

import json
import os
import time

import operator_kit
from harness import require, settle, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait

true_now = operator_kit.now


def skew(hours, node=0):
    operator_kit.now = lambda ahead=0: true_now(ahead + hours * 3600)
    must("POST", "/v1/testing/skew", {"ms": int(hours * 3_600_000)}, node)
    time.sleep(2)


def purge(name):
    path = f"workspaces/{name}?purge=true"
    books.change("delete_workspace", "DELETE", path, workspace=name)["line"]["purge"] = True


def state(name, node):
    plan = settle("GET", f"/v1/workspaces/{name}", node=node).get("plan")
    rows = settle("GET", f"/v1/workspaces/{name}/usage", node=node).get("usage", [])
    return plan, [(row["limit"], row["used"]) for row in rows]


names = ("early", "late")
found([0])
books = Books()
books.plan("pro", {"t": {"limit": 1000, "period": "year"}})
for name in names:
    books.workspace(name, plan="pro")
    require(books.decide("charge", name, "old", {"t": 700})["status"] == "allowed", "no charge")
purge("early")
skew(0.1)
backup()
skew(0.2)
purge("late")
skew(24.5)
wait("ready", 0)
for name in () if CONTROL else names:
    purge(name)
skew(26)
wait("ready", 0)
for name in names:
    require(books.workspace(name, plan="pro")["version"] == 1, "the purge has not ended")
    time.sleep(1.2)
    if os.environ.get("CREDIT") == "1":
        books.grant(name, "t", "paid", 500, expires_at="never")
        time.sleep(1.2)
    require(books.decide("charge", name, "new", {"t": 20})["status"] == "allowed", "no charge")
before = {name: state(name, 0) for name in names}
kill(0)
empty([1])
skew(26.1, 1)
done = restore([1], books.work, books.changes)
if done.returncode:
    verdict(f"the restore was refused: {done.stderr}", True)
after = {name: state(name, 1) for name in names}
named = json.loads(done.stdout)["undetermined"]
verdict(f"plan, limit and used were {before} and are {after}; named: {named}", before != after)
