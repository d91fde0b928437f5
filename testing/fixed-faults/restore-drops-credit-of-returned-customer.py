"""A restore makes a logged grant again, or names it.

A customer is being purged in the last backup. After the purge they come back on the default plan
with a charge that is too large and is denied, buy 500 of credit 12 minutes later, and charge 12
minutes after that. The denial is logged as a release, as cli/restore.md asks. With FIRST=hold the
first call is a reserve that is released. With CONTROL=1 it is a charge that is allowed."""

import json
import os
import time

import operator_kit
from harness import call, eventually, require, usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait

true_now = operator_kit.now


def skew(hours, node=0):
    operator_kit.now = lambda ahead=0: true_now(ahead + hours * 3600)
    must("POST", "/v1/testing/skew", {"ms": int(hours * 3_600_000)}, node)
    time.sleep(2)


def is_forgotten():
    return call("GET", "/v1/workspaces?include_deleted=true").get("workspaces") == []


found([0])
books = Books()
books.plan("free", {"t": {"limit": 100, "period": "year"}}, default=True)
books.decide("charge", "acme", "old", {"t": 20})
deleted = books.change("delete_workspace", "DELETE", "workspaces/acme?purge=true", workspace="acme")
deleted["line"]["purge"] = True
skew(24.5)
wait("ready", 0)
backup()
skew(25.5)
require(eventually(is_forgotten, 30), "the purge did not end")
if CONTROL:
    books.decide("charge", "acme", "first", {"t": 1})
elif os.environ.get("FIRST") == "hold":
    books.decide("reserve", "acme", "first", {"t": 30})
    require(books.decide("release", "acme", "first")["status"] == "released", "no release")
else:
    denial = books.decide("charge", "acme", "first", {"t": 300})
    require(denial["status"] == "denied", denial)
    line = {"op": "release", "workspace": "acme", "key": "first", "amounts": {"t": 300}}
    books.work.append(line | {"decided_at": denial["decided_at"]})
skew(25.7)
paid = books.grant("acme", "t", "paid", 500, expires_at="never")
require(paid["status"] == "granted", paid)
skew(25.9)
require(books.decide("charge", "acme", "second", {"t": 20})["status"] == "allowed", "no charge")
before = usage("acme")["limit"]
kill(0)
empty([1])
skew(25.9, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
if done.returncode:
    verdict(f"the restore was refused: {done.stderr}", True)
after = usage("acme", node=1)["limit"]
named = json.loads(done.stdout)["undetermined"]
verdict(f"the limit was {before} and is {after}; the restore named {named}", before != after)
