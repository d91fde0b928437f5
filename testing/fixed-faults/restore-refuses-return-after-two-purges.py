"""A restore takes the logs of a customer who came back after the second of two purges.

After the backup a purge is called off at once. A day later the customer is charged and purged for
good. They return with a limit of their own, whose version is 1 again, and are charged.
With CONTROL=1 there is no first purge."""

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
    require(answer["status"] in ("ok", "allowed"), answer)
    time.sleep(1.2)
    return answer


found([0])
books = Books()
books.plan("pro", {"t": {"limit": 1000, "period": "year"}})
step(books.workspace("acme", plan="pro"))
backup()
skew(0.2)
if not CONTROL:
    purge("acme")
    time.sleep(1.2)
    step(books.workspace("acme", plan="pro"))
skew(26)
wait("ready", 0)
step(books.decide("charge", "acme", "old", {"t": 700}))
purge("acme")
skew(52)
wait("ready", 0)
require(step(books.put("acme", "t", 2000, "year"))["version"] == 1, "the purge has not ended")
step(books.decide("charge", "acme", "new", {"t": 20}))
before = state("acme", 0)
kill(0)
empty([1])
skew(52.1, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
if done.returncode:
    verdict(f"the restore was refused: {done.stderr}", True)
after = state("acme", 1)
named = json.loads(done.stdout)["undetermined"]
verdict(f"plan, limit and used were {before} and are {after}; named: {named}", before != after)
