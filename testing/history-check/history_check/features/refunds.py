"""Refunds of recent and older keys, on a limit that is mostly full."""

import random
from functools import partial

from ..check.report import Report
from ..history import Json
from .book import METER, Book, Bounds
from .budget import Budget
from .stage import Stage, minutely

PROMISES = {"refunds": "a refund counts once, in its own period"}
SIZE = 900


def start(stage: Stage) -> None:
    who = stage.open("refunds-1", {METER: minutely(SIZE)})
    charges: list[Json] = []

    def work() -> None:
        outcome = stage.work(who)
        if (outcome.op, outcome.status) == ("charge", "allowed"):
            charges.append(outcome.request)

    def refund() -> None:
        if charges:
            charge = charges.pop(random.choice((-1, random.randrange(len(charges)))))
            part = {"amounts": {METER: random.randint(1, charge["amounts"][METER])}}
            stage.follow("refund", who | {"key": charge["key"]} | random.choice(({}, part)))

    stage.repeat(work, 0.2, threads=3)
    stage.repeat(refund, 0.5)


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("refunds"):
        budget = Budget(book, {"workspace": workspace})
        budget.judge(report, "refunds", partial(_size, budget))
        for work in book.works[workspace]:
            if work.refund:
                outcome = work.refund.outcome
                asked = outcome.request.get("amounts", {METER: work.billed})[METER]
                report.count("refunds", "refunded")
                report.expect("refunds", work.refunded == asked, f"{asked} was due", outcome)


def _size(budget: Budget, period: int, first: float, last: float) -> Bounds:
    least = most = SIZE
    for work in budget.periods.get(period, ()):
        if work.refund and budget.period(work.refund.stamp) == period:
            least += work.refunded * (work.refund.ended < first)
            most += work.refunded * (work.refund.sent < last)
    return least, most
