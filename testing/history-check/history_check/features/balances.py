"""Prepaid customers who run low and top up. Each has one caller, so its balance is known."""

import random
from collections import defaultdict
from functools import partial

from ..check.report import Report
from ..history import Attempt, Json
from .alerts import body_of
from .book import METER, Book
from .stage import Stage, minutely, new_key

PROMISES = {"low_balance": "it is told once for each top-up, and truly"}
BELOW = 40


def start(stage: Stage) -> None:
    for kind, limit in (("minute", minutely(0)), ("lifetime", {"limit": 0, "period": "lifetime"})):
        who = stage.open(f"balance-{kind}", {METER: limit})
        _top_up(stage, who, 100)
        watched = {"name": METER, "key": "watched", "alert_below": BELOW}
        stage.caller.insist("put", who | limit | watched)
        stage.repeat(partial(_step, stage, who), 0.1)


def _top_up(stage: Stage, who: Json, amount: int) -> None:
    grant = {"name": METER, "key": new_key(), "amount": amount, "expires_at": "never"}
    stage.follow("grant", who | grant)


def _step(stage: Stage, who: Json) -> None:
    """Some top-ups are too small, and some come before the balance is low."""
    if stage.decide("charge", who, random.randint(1, 15)).status == "denied" or (
        random.random() < 0.03
    ):
        _top_up(stage, who, random.choice((20, 100, 150)))


def _dips(book: Book, workspace: str) -> list[set[int]]:
    """The low balances after each top-up that had any."""
    balance, fundings = 0, list[set[int]]()
    calls = book.calls("grant", workspace) + book.calls("charge", workspace)
    for it in sorted((call.outcome for call in calls), key=lambda it: it.sent):
        if it.op == "grant":
            balance += it.request["amount"]
            fundings.append(set())
        elif it.status == "allowed":
            balance -= it.request["amounts"][METER]
        if fundings and balance < BELOW:
            fundings[-1].add(balance)
    return [it for it in fundings if it]


def _told(deliveries: list[Attempt], workspace: str) -> dict[str, list[Attempt]]:
    by_id = defaultdict(list)
    for it in deliveries:
        if (body_of(it)["data"]["workspace"], body_of(it)["type"]) == (workspace, "low_balance"):
            by_id[it.request["id"]].append(it)
    return by_id


def undelivered(book: Book, deliveries: list[Attempt]) -> int:
    taken = [it for it in deliveries if it.status == "ok"]
    workspaces = book.workspaces("balance")
    return sum(max(0, len(_dips(book, it)) - len(_told(taken, it))) for it in workspaces)


def check(book: Book, report: Report) -> None:
    deliveries = book.attempts("alert")
    report.expect("low_balance", not undelivered(book, deliveries), "some were never delivered")
    for workspace in book.workspaces("balance"):
        dips, told = _dips(book, workspace), _told(deliveries, workspace)
        why = f"{workspace} ran low after {len(dips)} top-ups, and was told {len(told)} times"
        report.expect("low_balance", len(told) == len(dips), why)
        for tries in told.values():
            report.count("low_balance")
            balances = {body_of(it)["data"]["balance"] for it in tries}
            true = any(balances <= dip for dip in dips)
            report.expect("low_balance", true, "it never had that low balance", *tries)
