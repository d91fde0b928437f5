"""Priced scopes that grow in steps, and run unchecked when no answer comes."""

import random
from collections import Counter

from ..backups.jobs import Name, stand_in
from ..check.report import Report
from ..features.book import METER
from ..history import Attempt, Json
from .closing import Closing
from .keys import client_of

PROMISES = {
    "scopes": "a scope's work is billed once, also unchecked",
    "prices": "its money is its totals, priced once",
    "cap": "unchecked work stays within its cap",
    "closed": "a denied customer is not served unchecked",
}
CLOSED = "closed"
OUTAGE = "outage"
CAP = 200
AT_ONCE = 3
_LARGEST_CHUNK = 9
_PRICE = 2_345_678
_RECORDS = 3


def request(workspace: str) -> Json:
    chunks = [random.randint(1, _LARGEST_CHUNK) for _ in range(random.choice((1, 3, 12)))]
    terms = {"step": 20, "price": _PRICE, "ttl_ms": 2000, "wait_ms": random.choice((100, 500))}
    return terms | {"workspace": workspace, "chunks": chunks, "pause_ms": random.choice((5, 150))}


def keys_of(scope: Attempt) -> list[Name]:
    """Its own, and those of the records that may stand in for it."""
    if "key" not in scope.answer:
        return []
    names = [(scope.request["workspace"], scope.answer["key"])]
    for _ in range(_RECORDS):
        names.append(stand_in(names[-1]))
    return names


def check(attempts: list[Attempt], closing: Closing, report: Report) -> None:
    scopes = [it for it in attempts if it.op == "scope"]
    totals: Counter[tuple[str, str]] = Counter()
    for it in scopes:
        workspace, done = it.request["workspace"], it.answer.get("done", 0)
        report.expect("scopes", "done" in it.answer, "the scope failed", it)
        if workspace == CLOSED:
            report.count("closed", "denied" if it.status == "denied" else "without an answer")
            report.expect("closed", not done, "its work ran", it)
        cost = -(-done * it.request["price"] // 10**6)
        for promise, meter, due in (("scopes", METER, done), ("prices", "money", cost)):
            totals[workspace, meter] += due
            if done:
                billed = sum(closing.billed(name, meter) for name in keys_of(it))
                report.count(promise, client_of(it) + " unchecked" * it.answer["unchecked"])
                report.expect(promise, billed == due, f"{billed} of {due} was billed", it)
    for (workspace, meter), due in totals.items():
        taken = closing.taken(workspace, meter)
        report.expect("scopes", taken == due, f"{workspace} has {taken} {meter}, and did {due}")
    for it in attempts:
        if it.op == "close":
            clean = it.answer["exit"] == 0 and not it.answer["unsettled"]
            report.expect("scopes", clean, "the client left bills, or failed", it)
        elif it.op == OUTAGE:
            _check_cap(report, [one for one in scopes if it.sent < one.sent < one.ended < it.ended])


def _check_cap(report: Report, scopes: list[Attempt]) -> None:
    """Nothing is billed in an outage. The chunk that passes the cap is done, and then throws."""
    for client in {it.node for it in scopes}:
        own = [it for it in scopes if it.node == client]
        done = sum(it.answer.get("done", 0) for it in own if it.status == "ok")
        report.count("cap", "reached" if any(it.status != "ok" for it in own) else None)
        report.expect("cap", done <= CAP, f"{client} did {done} in an outage", *own)
