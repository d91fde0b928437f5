"""Starts this release on the folders that store_folders.py stored, and restores their backup.

Every answer must come again, and every bill and balance must follow from the answers.
"""

import collections
import json
import shutil
import sys
import time
from typing import Any

from clocks_kit import ClockedNodes
from harness import (
    SCRATCH,
    UNSETTLED,
    URL,
    eventually,
    is_healthy,
    require,
    settle,
    tallyhall,
    verdict,
)
from money_kit import Customer

SLOTS = range(3)


def send(request: dict[str, Any], **more: object) -> dict[str, Any]:
    body = {name: value for name, value in (request | more).items() if name != "op"}
    answer: dict[str, Any] = settle("POST", f"/v1/{(request | more)['op']}", body, seconds=90)
    require(answer["status"] not in UNSETTLED, f"{request}: {answer}")
    return answer


def changed_answers(calls: list[dict[str, Any]]) -> list[str]:
    again = [(call, send(call["request"])) for call in calls]
    return [
        f"{call} became {answer}"
        for call, answer in again
        if not (call["answer"] | {"replayed": True}).items() <= answer.items()
    ]


def wrong_figures(stored: dict[str, Any], charged: collections.Counter[str]) -> list[str]:
    """The limit's own size is spent by then, so every further charge takes credit."""
    faults = []
    for name, was in stored.items():
        customer = Customer(name, 1)
        row = customer.row()
        now = (row["limit"], row["used"], row["held"], sum(customer.left().values()))
        left = sum(was["left"].values()) - charged[name]
        expected = (was["limit"], was["used"] + charged[name], was["held"], left)
        if now != expected:
            faults.append(f"{name} has {now} for its limit, used, held and credit, not {expected}")
        customer.do("commit", "open-0", 15)
        if (customer.row()["used"], customer.row()["held"]) != (now[1] + 15, now[2] - 20):
            faults.append(f"a commit left {name} at {customer.row()}")
    return faults


def faults_of_folders() -> list[str]:
    nodes.start_all()
    claimed = [it for it in story["in_doubt"] if it["workspace"] == "scarce"]
    looks = [{"op": "lookup", "workspace": "scarce", "key": it["key"]} for it in claimed]
    require(any(send(it)["status"] == "found" for it in looks), "no stored claim was decided")
    charged: collections.Counter[str] = collections.Counter()
    for request in story["in_doubt"]:
        if send(request, finish_only=True)["status"] == "allowed":
            charged[request["workspace"]] += request["amounts"]["t"]
    return changed_answers(story["acknowledged"]) + wrong_figures(
        story["killed"]["figures"], charged
    )


def faults_of_backup() -> list[str]:
    for i in SLOTS:
        nodes.stop(i)
        shutil.rmtree(nodes.data(i))
    nodes.found_a_cluster = False
    for i in SLOTS:
        nodes.start(i)
    require(eventually(lambda: all(is_healthy("live", i) for i in SLOTS), 90), "no empty nodes")
    restore = tallyhall("restore", SCRATCH / "backup", "--url", URL)
    if restore.returncode != 0:
        return [f"the restore failed: {restore.stderr}"]
    nodes.wait_ready()
    backed_up = story["backed_up"]
    return changed_answers(story["acknowledged"][: backed_up["calls"]]) + wrong_figures(
        backed_up["figures"], collections.Counter()
    )


shutil.unpack_archive(sys.argv[1], SCRATCH)
story = json.loads((SCRATCH / "story.json").read_text())
nodes = ClockedNodes()
for i in SLOTS:
    nodes.set_time_of_day(i, story["killed_at"] + 10 - time.time())

found = faults_of_folders() + faults_of_backup()
calls = len(story["acknowledged"])
verdict("\n".join(found) or f"{sys.argv[1]} opened whole, with {calls} answers", bool(found))
