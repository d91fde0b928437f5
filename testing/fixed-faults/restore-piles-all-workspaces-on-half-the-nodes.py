"""A backup restores into a new cluster just like the old one (docs/backup.md, BK1, BK16), which then serves
what the old one did.

Six nodes have 2,400 customers, and use under two thirds of their state budgets. One customer has most
of the keys. The backup is restored into six empty nodes with the same heap. With CONTROL=1 no customer
has more keys than the others. The heap is small only so that it takes few customers.
"""

import os
import time

from fleet import CONTROL, Fleet, say, status
from full_kit import metrics
from harness import at_once, batch, charge, require, settle, verdict
from runbook_kit import BACKUP, command, url

JAVA = "-Xmx128m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
SLOTS = list(range(6))
CUSTOMERS = [f"w{i}" for i in range(int(os.environ.get("CUSTOMERS", 2400)))]


def shares():
    figures = map(metrics, SLOTS)
    return [round(it["state_bytes"] / max(1, it["state_max_bytes"]), 2) for it in figures]


def sign_up(workspace):
    return settle("PUT", f"/v1/workspaces/{workspace}", {"plan": "p"}, seconds=5)["status"]


nodes = Fleet("--lanes=1")
for i in SLOTS:
    nodes.start(i, java=JAVA, seeds=SLOTS, founders=6)
nodes.wait_ready(*SLOTS)
limits = {f"t{i or ''}": {"limit": 10**9, "period": "month"} for i in range(10)}
require(settle("PUT", "/v1/plans/p", {"limits": limits})["status"] == "ok", "no plan")
require(set(at_once(sign_up, CUSTOMERS, 16)) == {"ok"}, f"the old cluster is full: {shares()}")
at_once(lambda workspace: charge(workspace, "k"), CUSTOMERS, 16)
for i in range(0 if CONTROL else 30):
    batch("charge", "w0", [f"k{i}-{j}" for j in range(1000)], amounts={"t": 1})
before = shares()
say("the old cluster is", status()["state"], "with", before)
require(max(before) < 0.8, "the old cluster is nearly full")
require(command("backup", BACKUP, "--url", url(0)).returncode == 0, "no backup")

nodes.kill(*SLOTS)
for i in SLOTS:
    nodes.put_back(i)
    nodes.start(i, java=JAVA, founders=None)
nodes.wait_live(*SLOTS)
for tries in (1, 2, 3):
    done = command("restore", BACKUP, "--url", url(0))
    say(f"try {tries} exits {done.returncode} with {shares()}: {done.stderr.splitlines()[-1:]}")
    if done.returncode == 0:
        break
else:
    verdict(f"the old nodes had {before} of their budgets; 3 restores failed at {shares()}", True)
nodes.wait_ready(*SLOTS)
time.sleep(20)
refused = sum(it != "ok" for it in at_once(sign_up, [f"new{i}" for i in range(20)], 20))
verdict(f"{before} became {shares()}, and {refused} of 20 new customers are refused", refused > 0)
