"""Stores what three killed nodes of a release leave behind, and a backup from just before.

    export PORT=8360 PYTHONPATH=testing/known-issues/cases
    python3 testing/upgrade/store_folders.py LAUNCHER FORMAT

The logs end unequally, and split workspaces have credit, open holds and claims that wait for their
home. Run it once for each release, and never again: open_folders.py opens what it wrote.
"""

import json
import signal
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import harness
from harness import SCRATCH, UNSETTLED, URL, Nodes, call, require, settle, tallyhall
from money_kit import Customer

HOUR = 3600
acknowledged: list[dict[str, Any]] = []
in_doubt: list[dict[str, Any]] = []


def request(op: str, workspace: str, key: str, amount: int, **more: object) -> dict[str, Any]:
    return {"op": op, "workspace": workspace, "key": key, "amounts": {"t": amount}, **more}


def decide(*requests: dict[str, Any]) -> None:
    for each in requests:
        body = {name: value for name, value in each.items() if name != "op"}
        answer = settle("POST", f"/v1/{each['op']}", body)
        require(answer["status"] not in UNSETTLED, f"{each}: {answer}")
        acknowledged.append({"request": each, "answer": answer})


def open_account(customer: Customer, credit: int) -> None:
    name = customer.name
    customer.limit(100, rollover=100)
    customer.grant("paid", credit)
    customer.grant("promotion", 500, time.time() + 48 * HOUR)
    decide(*(request("charge", name, f"early-{i}", 7) for i in range(40)))
    decide(*(request("reserve", name, f"open-{i}", 20, ttl_ms=HOUR * 1000) for i in range(8)))
    decide(request("record", name, "finished", 400), request("charge", name, "refused", 10**9))


def figures(customer: Customer) -> dict[str, Any]:
    row = customer.row()
    return {name: row[name] for name in ("limit", "used", "held")} | {"left": customer.left()}


def send_unanswered(node: int, label: str) -> None:
    requests = [
        request("charge", it.name, f"{label}-{i}", 5) for it in customers for i in range(12)
    ]
    in_doubt.extend(requests)
    with ThreadPoolExecutor(len(requests)) as callers:
        for each in requests:
            callers.submit(call, "POST", "/v1/batch", {"requests": [each]}, node, 0.15)


def lead_holders_elsewhere(workspace: str) -> None:
    nodes.lead(2, workspace)
    for holder in settle("GET", f"/v1/admin/ranges?workspace={workspace}")["ranges"][1:]:
        if holder["leader"] != "node0":
            move = {"range": holder["id"], "from": holder["leader"], "to": "node0"}
            settle("POST", "/v1/admin/move", move | {"leader_only": True})


harness.LAUNCHER = Path(sys.argv[1]).absolute()
archive = Path(__file__).with_name("stored") / f"format-{int(sys.argv[2])}.tar.xz"
require(not archive.exists(), f"{archive} is never written again")
nodes = Nodes(3, ("--warm-up-seconds=0",)).start_all()
customers = [Customer("whole", 1), Customer("split", 4), Customer("scarce", 4)]
for each, credit in zip(customers, (100_000, 100_000, 10_000), strict=True):
    open_account(each, credit)
# So little is left beside this hold that home gathers it, and each call becomes a claim.
decide(request("reserve", "scarce", "large", 9_300, ttl_ms=HOUR * 1000))

backed_up = {"calls": len(acknowledged), "figures": {it.name: figures(it) for it in customers}}
require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
for each in customers:
    decide(*(request("charge", each.name, f"late-{i}", 3) for i in range(20)))
killed = {"calls": len(acknowledged), "figures": {it.name: figures(it) for it in customers}}

lead_holders_elsewhere("scarce")
decide(request("charge", "scarce", "gathers", 10**9), request("charge", "scarce", "last", 0))
nodes.process[2].send_signal(signal.SIGSTOP)
send_unanswered(0, "without-home")
nodes.process[1].send_signal(signal.SIGSTOP)
send_unanswered(0, "alone")
for process in nodes.process.values():
    process.kill()
    process.wait()

story = {
    "killed_at": time.time(),
    "acknowledged": acknowledged,
    "in_doubt": in_doubt,
    "backed_up": backed_up,
    "killed": killed | {"calls": len(acknowledged)},
}
(SCRATCH / "story.json").write_text(json.dumps(story, indent=1))
with tarfile.open(archive, "w:xz") as stored:
    for name in ("story.json", "backup", "node0", "node1", "node2"):
        stored.add(SCRATCH / name, name)
print(f"stored {archive}")
