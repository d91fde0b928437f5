"""Upgrades three nodes one at a time, while prepaid customers spend and hold their credit.

No balance may fall except by work, no final bill may change, and a pending plan must stay.
The argument is the launcher of the last release. It needs the known issues' cases on its path.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import eventually, require, settle, verdict
from money_kit import Customer, ending_in, plan, stamp
from operator_kit import log, process, start, tallyhall, url, wait

SLOTS = (0, 1, 2)
CREDIT = 10_000_000
HELD = 700
HOUR = 3600
stop = threading.Event()


def decided(op: str, body: dict[str, Any]) -> dict[str, Any]:
    for node in itertools.islice(itertools.cycle(SLOTS), 120):
        answer = settle("POST", f"/v1/{op}", body, node, seconds=1)
        if answer["status"] in ("allowed", "committed"):
            return answer
    raise AssertionError(f"{op} {body}: {answer}")


def spend(customer: Customer) -> int:
    """Returns all that it has billed."""
    work = 0
    while not stop.is_set():
        call = {"workspace": customer.name, "key": f"job-{work}", "amounts": {"t": 2}}
        decided("charge", {**call, "key": f"charge-{work}"})
        decided("reserve", {**call, "ttl_ms": HOUR * 1000})
        decided("commit", {**call, "amounts": {"t": 3}})
        work += 5
    return work


def final_bills(customer: Customer) -> set[tuple[str, int, int]]:
    rows = customer.rows(f"at={first_work_at[customer.name]}")
    return {(row["period_start"], row["used"], row["overage"]) for row in rows if row["final"]}


def format_has_risen() -> bool:
    return all(any("Every node reads format 9" in line for line in log(slot)) for slot in SLOTS)


def faults_of(customer: Customer, work: int) -> list[str]:
    customer.do("commit", "stream", HELD + 1)
    left = sum(customer.left().values())
    faults = [] if left == 2 * CREDIT - work - HELD - 51 else [f"{left} left after {work}"]
    if not bills[customer.name] <= final_bills(customer):
        faults.append(f"final bills {bills[customer.name]} became {final_bills(customer)}")
    if "pending" not in customer.must("ok", "GET", customer.path):
        faults.append("its pending plan is gone")
    return [f"{customer.name}: {fault}" for fault in faults]


for slot in SLOTS:
    start(slot, SLOTS, launcher=sys.argv[1])
wait("live", *SLOTS)
require(tallyhall("init", "--url", url(0)).returncode == 0, "init failed")
wait("ready", *SLOTS)

plan("later", 5)
prepaid = [Customer("prepaid", 1), Customer("prepaid-split", 3)]
savers = [Customer("saver", 1), Customer("saver-split", 3)]
first_work_at: dict[str, str] = {}
for each in prepaid:
    each.limit(0, "minute", anchor=ending_in(8))
    each.grant("paid", CREDIT)
    each.grant("promotion", CREDIT, time.time() + 24 * HOUR)
    first_work_at[each.name] = each.do("charge", "first", 50)["decided_at"]
    each.change(plan="later", **{"from": stamp(time.time() + 24 * HOUR)})
for each in savers:
    each.limit(1000, "minute", anchor=ending_in(8), rollover=1000)
    each.do("reserve", "stream", HELD, ttl_ms=HOUR * 1000)
for each in prepaid:
    require(eventually(lambda it=each: final_bills(it), 120), "no period ended")
    each.do("reserve", "stream", HELD, ttl_ms=HOUR * 1000)
require(eventually(lambda: all(it.left() for it in savers), 120), "nothing rolled over")
bills = {each.name: final_bills(each) for each in prepaid}

with ThreadPoolExecutor() as pool:
    spenders = [pool.submit(spend, each) for each in prepaid]
    try:
        for slot in SLOTS:
            process[slot].terminate()
            process[slot].wait()
            start(slot, SLOTS)
            wait("ready", *SLOTS)
        require(eventually(format_has_risen, 120), "the cluster's format did not rise")
    finally:
        stop.set()

found = [
    fault
    for each, spender in zip(prepaid, spenders, strict=True)
    for fault in faults_of(each, spender.result())
]
for each in savers:
    each.do("release", "stream")
    if each.left() != {"rollover": 1000}:
        found.append(f"{each.name}: {each.left()} is left with no work")
works = [spender.result() for spender in spenders]
verdict("; ".join(found) or f"every balance and bill is right after {works} of work", bool(found))
