"""A restore gives each workspace the figures that it had, or names it.

Each has a bill that depends on an order which no log has: a released hold that outlasts an expiry,
a pending cut or an override, two grants that race, or an override that races another change.
One more has two lines that cannot be one call, and must not stop the restore.
"""

import json
import time

from harness import require, settle, verdict
from operator_kit import Books, backup, found, must, now

POOLED = ("expiry", "pending", "grants", "plain")
FOR_EACH = ("pending-user", "lapse", "raise", "late")
APART = 1.2


def terms(size, per="workspace"):
    return {"limit": size, "period": "year", "meter": "t", "per": per}


def step(answer):
    require(answer["status"] in ("ok", "allowed", "committed", "granted", "released"), answer)
    return answer


def unlogged(op, workspace, **more):
    step(settle("POST", f"/v1/{op}", {"workspace": workspace, "key": "held", **more}))


def record_beside_a_hold(workspace, held, work):
    unlogged("reserve", workspace, amounts={"t": held}, subject="ann", ttl_ms=600_000)
    step(books.decide("record", workspace, "work", {"t": work}, subject="ann"))


def answered_now(answer):
    time.sleep(0.01)
    answer["line"]["time"] = now()


def figures(workspace, node):
    path = f"/v1/workspaces/{workspace}" + ("/subjects/ann" if workspace in FOR_EACH else "")
    row = must("GET", f"{path}/usage", node=node)["usage"][0]
    grants = must("GET", f"{path}/limits/t/grants", node=node) if workspace == "grants" else {}
    left = {grant["key"]: grant["left"] for grant in grants.get("grants", [])}
    return row["limit"], row["used"], row["overage"], left


found([0])
books = Books()
due, due_s = now(45), time.time() + 45
for name, level in (("pending", "workspace"), ("pending-user", "subject")):
    step(books.plan(f"large-{level}", {"t": terms(100, level)}))
    step(books.plan(f"small-{level}", {"t": terms(10, level)}))
    step(books.workspace(name, plan=f"large-{level}"))
    step(books.workspace(name, plan=f"small-{level}", **{"from": due}))
for name in ("expiry", "grants", "plain", "odd"):
    step(books.put(name, "t", **terms(0)))
for name in ("lapse", "raise", "late"):
    step(books.put(name, "t", **terms(100, "subject")))
step(books.grant("expiry", "t", "bought", 50, expires_at=due))
step(books.override("lapse", "ann", "t", 1000))
step(books.decide("record", "grants", "work", {"t": 50}))
step(books.decide("record", "raise", "work", {"t": 150}, subject="ann"))
time.sleep(APART)
backup()
time.sleep(APART)

record_beside_a_hold("expiry", 50, 30)
record_beside_a_hold("pending", 100, 30)
record_beside_a_hold("pending-user", 100, 30)
record_beside_a_hold("lapse", 1000, 500)
step(books.decide("record", "plain", "work", {"t": 7}))
step(books.decide("record", "odd", "work", {"t": 7}))
books.work.append({**books.work[-1], "op": "charge", "shortfall": {}})
slow = step(books.grant("grants", "t", "credit", 100, expires_at="never"))
step(books.grant("grants", "t", "plain", 100))
answered_now(slow)
slow = step(books.put("raise", "t", **terms(200, "subject")))
step(books.override("raise", "ann", "t", 100))
answered_now(slow)
slow = step(books.override("late", "ann", "t", 5))
time.sleep(APART)
step(books.override("late", "ann", "t", 700))
step(books.delete("lapse", "t"))
time.sleep(APART)
answered_now(slow)
step(books.put("lapse", "t", **terms(100, "subject")))
require(time.time() < due_s - 1, "the logs reach past the expiry")
time.sleep(due_s + 2 - time.time())
for name in ("expiry", "pending", "pending-user", "lapse"):
    unlogged("release", name)

before = {name: figures(name, 0) for name in POOLED + FOR_EACH}
done = books.restore("--accept-guesses")
if done.returncode != 0:
    verdict(f"the restore stopped: {done.stderr}", True)
named = {period["workspace"] for period in json.loads(done.stdout)["undetermined"]}
wrong = [name for name in before if name not in named and figures(name, 1) != before[name]]
verdict(f"named: {sorted(named)}; wrong and not named: {wrong}", wrong or "plain" in named)
