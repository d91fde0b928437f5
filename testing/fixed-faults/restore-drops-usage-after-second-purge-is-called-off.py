"""A restore keeps the credit and usage of a customer whose second purge was called off.

A customer on the default plan is purged, and the backup has that purge. They sign up again on a
paid plan and use 700. They are deleted with purge by mistake, and put back on the plan at once.
They buy credit. A day later their limit is raised, and its version is below that of the first life.
With CONTROL=1 the limit is not raised."""

import json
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


def step(answer):
    require(answer["status"] in ("ok", "allowed", "granted"), answer)
    time.sleep(1.2)
    return answer


found([0])
books = Books()
books.plan("free", {"t": {"limit": 100, "period": "year"}}, default=True)
books.plan("pro", {"t": {"limit": 1000, "period": "year"}})
step(books.decide("charge", "acme", "trial", {"t": 10}))
purge("acme")
skew(24.5)
wait("ready", 0)
backup()
skew(26)
wait("ready", 0)
require(step(books.workspace("acme", plan="pro"))["version"] == 1, "the purge has not ended")
step(books.decide("charge", "acme", "work", {"t": 700}))
purge("acme")
time.sleep(1.2)
require(step(books.workspace("acme", plan="pro"))["version"] == 3, "it was not called off")
step(books.grant("acme", "t", "paid", 500, expires_at="never"))
skew(50.5)
wait("ready", 0)
if not CONTROL:
    step(books.put("acme", "t", 2000, "year"))
step(books.decide("charge", "acme", "more", {"t": 20}))
before = state("acme", 0)
kill(0)
empty([1])
skew(50.6, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = state("acme", 1)
named = json.loads(done.stdout)["undetermined"]
verdict(f"plan, limit and used were {before} and are {after}; named: {named}", before != after)
