"""A restore keeps the usage of a customer whose purge was called off, whatever was released.

The plan has a limit per subject, so the purge takes 50 hours. After 26 hours a gateway's reserve
is lost on its way, so it releases that key and logs the release. Two hours later a PUT calls the
purge off, and its version shows that.
With CONTROL=1 nothing is released."""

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


found([0])
books = Books()
users = {"limit": 50, "period": "year", "meter": "v", "per": "subject"}
books.plan("free", {"t": {"limit": 100, "period": "year"}}, default=True)
books.plan("pro", {"t": {"limit": 1000, "period": "year"}, "s": users})
books.workspace("acme", plan="pro")
require(books.decide("charge", "acme", "old", {"t": 700})["status"] == "allowed", "no charge")
skew(0.1)
backup()
skew(0.2)
purge("acme")
skew(26)
wait("ready", 0)
if not CONTROL:
    hold = {"workspace": "acme", "key": "lost"}
    sent_at = operator_kit.now()
    print("the release:", settle("POST", "/v1/release", hold))
    books.work.append({"op": "release", **hold, "amounts": {"t": 5}, "time": sent_at})
skew(28)
wait("ready", 0)
require(books.workspace("acme", plan="pro")["version"] == 3, "the purge has ended")
time.sleep(1.2)
require(books.decide("charge", "acme", "new", {"t": 20})["status"] == "allowed", "no charge")
before = state("acme", 0)
kill(0)
empty([1])
skew(28.1, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
if done.returncode:
    verdict(f"the restore was refused: {done.stderr}", True)
after = state("acme", 1)
named = json.loads(done.stdout)["undetermined"]
verdict(f"plan, limit and used were {before} and are {after}; named: {named}", before != after)
