"""A restore keeps the usage of a customer whose purge was called off, or names it.

Two customers use 700 and are deleted with purge, and a PUT calls each purge off in time.
- swift: deleted after the backup and put back at once, from a host whose clock is 300 ms behind,
  which --clock-error allows. The versions show the order. Its next charge is a day later.
- resent: the backup has its purge. The answer to a PUT of a new limit is lost half a minute before
  the purge would end, and the resend is answered a minute later. Its line has both times.
With CONTROL=1 the clock is right and the first answer arrives."""

import json
import time

import operator_kit
from harness import require, usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, kill, must, restore, wait

true_now = operator_kit.now


def skew(hours, node=0):
    operator_kit.now = lambda ahead=0: true_now(ahead + hours * 3600)
    must("POST", "/v1/testing/skew", {"ms": int(hours * 3_600_000)}, node)
    time.sleep(2)


def purge(name):
    path = f"workspaces/{name}?purge=true"
    books.change("delete_workspace", "DELETE", path, workspace=name)["line"]["purge"] = True


def used(node):
    return {name: usage(name, node=node)["used"] for name in names}


names = ("swift", "resent")
found([0])
books = Books()
books.plan("free", {"t": {"limit": 100, "period": "year"}}, default=True)
books.plan("pro", {"t": {"limit": 1000, "period": "year"}})
for name in names:
    books.workspace(name, plan="pro")
    require(books.decide("charge", name, "old", {"t": 700})["status"] == "allowed", "no charge")
purge("resent")
ends_at = time.time()
skew(0.5)
backup()
skew(0.6)
purge("swift")
behind = operator_kit.now(0 if CONTROL else -0.3)
line = books.workspace("swift", plan="pro")["line"]
line |= {} if CONTROL else {"sent_at": behind, "time": operator_kit.now(-0.3)}
skew(25 - (time.time() - ends_at + 30) / 3600)
wait("ready", 0)
first = books.put("resent", "images", 70, "year")["line"]
skew(25 + 30 / 3600)
if not CONTROL:
    books.changes.remove(first)
    books.put("resent", "images", 70, "year")["line"]["sent_at"] = first["sent_at"]
skew(25.2)
books.workspace("resent", plan="pro")
time.sleep(1.5)
for name in names:
    require(books.decide("charge", name, "new", {"t": 20})["status"] == "allowed", "no charge")
before = used(0)
require(set(before.values()) == {720}, f"a purge ended: {before}")
kill(0)
empty([1])
skew(25.3, 1)
done = restore([1], books.work, books.changes, "--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after = used(1)
named = sorted({row["workspace"] for row in json.loads(done.stdout)["undetermined"]})
wrong = [name for name in names if before[name] != after[name] and name not in named]
verdict(f"used was {before} and is {after}; the restore named {named}", wrong)
