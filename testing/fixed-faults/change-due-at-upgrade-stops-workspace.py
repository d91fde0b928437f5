"""A workspace decides again after an upgrade, and its scheduled change is made (W5, P10, F1).

32 split workspaces with credit and a limit for each subject take short holds. Each always has a change of plan that is
due within 0.4 s, so that one comes due just as the last node of 0.6.0 starts on this release. With CONTROL=1 the changes begin 2 s
after the upgrade has ended."""

import random
import threading
import time

import harness
from harness import Nodes, at_once, call, eventually, is_healthy, require, settle, verdict
from money_kit import CONTROL, Customer, sleep_until, stamp
from upgrade_kit import OLD

nodes = Nodes(3, flags=("--lanes=1", "--warm-up-seconds=0", "--io-threads=1"))
new, harness.LAUNCHER = harness.LAUNCHER, OLD
nodes.start_all()
harness.LAUNCHER = new
at_once(nodes.stop, range(3), 3)
for i in (0, 1):
    nodes.start(i)
for i in (0, 1):
    require(eventually(lambda: is_healthy("ready", i), 90), f"node{i} is not ready")
for i in (0, 1):
    limits = {
        "t": {"limit": 0, "period": "month", "soft": bool(i)},
        "s": {"limit": 10 ** (5 + i), "period": "month", "meter": "t", "per": "subject"},
    }
    require(settle("PUT", f"/v1/plans/p{i}", {"limits": limits})["status"] == "ok", "no plan")
customers = [Customer(f"w{i}", 2) for i in range(32)]
at_once(lambda it: (it.change(plan="p0"), it.grant("paid", 10**5)), customers, 8)
over = threading.Event()


def soon(function, *words):
    threading.Thread(target=function, args=words, daemon=True).start()


def job(it):
    key = {"workspace": it.name, "key": str(random.random())}
    terms = {
        "amounts": {"t": 5},
        "subject": random.choice("abcd"),
        "ttl_ms": random.choice([1, 50, 300, 9000]),
    }
    if call("POST", "/v1/reserve", key | terms)["status"] == "allowed" and random.random() < 0.5:
        call("POST", "/v1/commit", key | {"amounts": {"t": random.randrange(12)}})


def jobs(it):
    while not over.wait(random.random() * 0.3):
        soon(job, it)


def changes(it, plan=0):
    while not over.is_set():
        plan, due = 1 - plan, time.time() + 0.4
        call("PUT", it.path, {"plan": f"p{plan}", "from": stamp(due)})
        sleep_until(due + 0.03 + random.random() * 0.05)


def finish_upgrade():
    nodes.start(2)
    require(eventually(lambda: any("format 9" in line for line in nodes.log(0)), 60), "no upgrade")


time.sleep(2)
if CONTROL:
    finish_upgrade()
    time.sleep(2)
for it in customers:
    soon(jobs, it)
    soon(changes, it)
time.sleep(6 if CONTROL else 2)
if not CONTROL:
    finish_upgrade()
time.sleep(1)
over.set()
nodes.wait_ready()
reads = at_once(lambda it: settle("GET", f"{it.path}/usage", seconds=20)["status"], customers, 32)
stuck = {
    it.name: call("GET", it.path).get("pending", {}).get("from")
    for it, got in zip(customers, reads, strict=True)
    if got != "ok"
}
print(next(line for line in nodes.log(0) if "format 9" in line))
verdict(
    f"{len(stuck)} of 32 workspaces gave no usage for 20 s; their changes are due since {stuck}",
    stuck,
)
