"""Credit that moves on, rolls over or expires, while several callers race for it."""

import random
import time
from functools import partial
from math import inf

from ..check.report import Report
from ..history import Json, instant, seconds
from .book import METER, Book, Bounds, Call
from .budget import Budget
from .stage import Stage, minutely, new_key

PROMISES = {
    "credit": "it moves on whole, and is spent once",
    "rollover": "unspent size moves on, up to its cap",
    "expiring": "credit is good until it expires, and no longer",
}
SIZE = 300
ROLLING, CAP = 600, 400


def start(stage: Stage) -> None:
    def grant(who: Json, amount: int, expiry: str) -> None:
        stage.follow(
            "grant", who | {"name": METER, "key": new_key(), "amount": amount, "expires_at": expiry}
        )

    def in_bursts(who: Json, phase: int) -> None:
        """Credit builds up for 70 s, and is then spent to the last drop."""
        if (time.time() - stage.began + phase) % 110 > 70 or random.random() < 0.04:
            stage.work(who)

    def grant_until_expiry(who: Json) -> None:
        expiry = int(time.time()) + random.randint(3, 6)
        grant(who, random.choice((60, 400)), instant(expiry))
        time.sleep(max(0, expiry + 1.5 - time.time()))

    for phase in (0, 35, 70):
        who = stage.open(f"credit-{phase}", {METER: minutely(SIZE)})
        stage.repeat(partial(grant, who, 30, "never"), 4)
        stage.repeat(partial(in_bursts, who, phase), 0.2, threads=3)
        who = stage.open(f"rollover-{phase}", {METER: minutely(ROLLING) | {"rollover": CAP}})
        stage.repeat(partial(in_bursts, who, phase), 0.15, threads=3)
    who = stage.open("expiring-1", {METER: minutely(0)})
    stage.repeat(partial(grant_until_expiry, who), 0)
    stage.repeat(partial(stage.work, who, ["charge"]), 0.25, threads=3)


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("credit"):
        budget = Budget(book, {"workspace": workspace})
        budget.judge(report, "credit", partial(_credited, budget, book.calls("grant", workspace)))
    for workspace in book.workspaces("rollover"):
        budget, puts = Budget(book, {"workspace": workspace}), book.attempts("put", workspace)
        born = budget.period(puts[0].sent - 1), budget.period(puts[-1].ended + 1)
        budget.judge(report, "rollover", partial(_rolled, budget, born))
    for workspace in book.workspaces("expiring"):
        _check_expiry(book, report, workspace)


def _credited(budget: Budget, grants: list[Call], period: int, first: float, last: float) -> Bounds:
    least = sum(it.outcome.request["amount"] for it in grants if it.ended < first)
    most = sum(it.outcome.request["amount"] for it in grants if it.sent < last)
    for earlier in budget.periods:
        if earlier < period:
            least -= max(0, budget.most(earlier, first, last) - SIZE)
            most -= max(0, budget.billed(earlier) - SIZE)
    moved_on = budget.period(last + 1) > period
    return SIZE + (0 if moved_on else max(0, least)), SIZE + most


def _rolled(
    budget: Budget, born: tuple[int, int], period: int, first: float, last: float
) -> Bounds:
    least = most = 0
    for earlier in range(born[0], period):
        most = min(CAP, max(0, most + ROLLING - budget.billed(earlier)))
    for earlier in range(born[1], period):
        least = min(CAP, max(0, least + ROLLING - budget.most(earlier, first, last)))
    moved_on = budget.period(last + 1) > period
    return 0 if moved_on else ROLLING + least, ROLLING + most


def _check_expiry(book: Book, report: Report, workspace: str) -> None:
    """The limit is 0, and each credit is granted after the last has expired."""
    since = -inf
    for grant in book.calls("grant", workspace):
        size, expiry = grant.outcome.request["amount"], seconds(grant.outcome.request["expires_at"])
        works = [it for it in book.works[workspace] if since <= it.stamp < expiry]
        spent = sum(it.billed for it in works)
        report.count("expiring", "left over" if spent + 9 < size else "spent")
        report.expect("expiring", spent <= size, f"{spent} was spent of it", grant.outcome)
        for work in works:
            if work.allowed:
                right = grant.sent < work.ended
            else:
                taken = sum(it.most(work.sent, work.ended) for it in works)
                in_force = grant.ended < work.sent and work.ended + 1 < expiry
                right = not in_force or taken + work.amount > size
            report.expect(
                "expiring", right, "the credit says otherwise", work.outcome, grant.outcome
            )
        since = expiry
    for work in book.works[workspace]:
        late = work.allowed and work.stamp >= since
        report.expect("expiring", not late, "all credit had expired", work.outcome)
