"""A restore begins a customer anew after a purge, or names them.

A customer uses 700, and is deleted with purge after the last backup. When the purge has ended, the
name gets a limit that it never had, and is then put on a plan. The versions of both begin at 1.
With CONTROL=1 the plan comes first."""

import json
import time

import operator_kit
from harness import call, eventually, require, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait

true_now = operator_kit.now


def skew(hours, node=0):
    operator_kit.now = lambda ahead=0: true_now(ahead + hours * 3600)
    must("POST", "/v1/testing/skew", {"ms": int(hours * 3_600_000)}, node)
    time.sleep(2)


def is_forgotten():
    return call("GET", "/v1/workspaces?include_deleted=true").get("workspaces") == []


def view(node):
    plan = must("GET", "/v1/workspaces/acme", node=node).get("plan")
    rows = must("GET", "/v1/workspaces/acme/usage?include_deleted=true", node=node)["usage"]
    return plan, sorted((row["name"], row["used"], row.get("deleted", False)) for row in rows)


found([0])
books = Books()
books.plan("pro", {"t": {"limit": 1000, "period": "year"}})
books.workspace("acme", plan="pro")
books.decide("charge", "acme", "old", {"t": 700})
backup()
skew(0.2)
deleted = books.change("delete_workspace", "DELETE", "workspaces/acme?purge=true", workspace="acme")
deleted["line"]["purge"] = True
skew(26)
wait("ready", 0)
require(eventually(is_forgotten, 30), "the purge did not end")
steps = [lambda: books.put("acme", "images", 70), lambda: books.workspace("acme", plan="pro")]
for step in reversed(steps) if CONTROL else steps:
    require(step()["version"] == 1, "the versions did not begin again")
    time.sleep(1.5)
before = view(0)
kill(0)
empty([1])
skew(26, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = view(1)
named = [row["missing"] for row in json.loads(done.stdout)["undetermined"]]
verdict(f"it was {before} and is {after}; the restore named {named}", before != after and not named)
