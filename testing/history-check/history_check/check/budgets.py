"""Whatever was allowed must have fitted, and whatever was turned down must not have."""

from ..history import Attempt, seconds
from . import holds
from .faults import CLOCK_SECONDS
from .keys import Key, Span
from .ledger import Ledger, Ledgers
from .periods import FOREVER
from .report import Report
from .spending import Work

_JUST_EXPIRED_SECONDS = 2
_SHARED_READING_SECONDS = 3


def judge(ledgers: Ledgers, keys: list[Key], attempts: list[Attempt], report: Report) -> None:
    for key in keys:
        if key.decision == "allowed":
            _judge_allowed(ledgers, key, report)
            _judge_beside_debt_or_cut(ledgers, key, report)
            _judge_shortfall(ledgers, key, report)
        elif key.decision == "denied":
            denials = [a for a in key.opening if a.status == "denied"] or [key.closing]
            _judge_denied(ledgers, denials[0], key.record["amounts"], key.decided, report)
        if key.decision != "voided":
            _judge_capped(ledgers, key, report)
    for attempt in attempts:
        span = Span(attempt.sent, attempt.ended)
        if attempt.code == 429:
            _judge_wait(ledgers, attempt, report)
        if attempt.status == "no_limit":
            _judge_no_limit(ledgers, attempt, span, report)
        elif attempt.op == "check" and attempt.answered:
            _judge_check(ledgers, attempt, span, report)
        elif attempt.status == "granted":
            _judge_grant_period(ledgers, attempt, report)


def _judge_allowed(ledgers: Ledgers, key: Key, report: Report) -> None:
    instants = [key.decided.latest]
    if key.record.get("hold") == "committed":
        instants.append(holds.ended(key).latest)
    for limit in ledgers.binding(key.decided, *key.record["amounts"]):
        ledger = ledgers.at(limit, key.decided_at)
        for now in (Span(time, time) for time in instants):
            taken, size = ledger.least_taken(now), ledger.most_limit(now)
            if ledger.most_taken(now) + key.record["amounts"][limit.meter] >= size:
                report.count("P5")
            if taken > size:
                key.breach(report, "P5", f"{limit.name}: at least {taken} of at most {size} taken")


def _judge_beside_debt_or_cut(ledgers: Ledgers, key: Key, report: Report) -> None:
    """A hold, a charge and what fitted of an excess each needed room that no cut or debt had."""
    for limit in ledgers.binding(key.decided, *key.record["amounts"]):
        ledger = ledgers.at(limit, key.decided_at)
        work = Work.of(key, limit.meter, ledgers.timeline)
        for span, amount in ((key.decided, work.held), (work.span, work.taken - work.held)):
            owed = ledger.least_owed(span)
            if amount <= 0 or key not in ledger.keys:
                continue
            size = ledger.most_spendable(span)
            if owed > ledger.least_taken(span):
                promise = "debt"
                report.count(promise, "allowed after overage")
            elif size < ledger.most_limit(span):
                promise = "cuts"
                report.count(promise, "allowed after it fell")
            else:
                continue
            if owed + amount > size:
                why = f"{limit.name}: {amount} was allowed beside {owed} of at most {size}"
                key.breach(report, promise, why)


def _room(ledger: Ledger, span: Span) -> int:
    """What P8 leaves no excuse for refusing."""
    return max(0, ledger.least_limit(span) - ledger.most_taken(span))


def _judge_denied(
    ledgers: Ledgers, denial: Attempt, amounts: dict[str, int], span: Span, report: Report
) -> None:
    named = denial.answer.get("limit")
    limits = [limit for limit in ledgers.binding(span, *amounts) if named in (None, limit.name)]
    full = [ledgers.at(limit, seconds(denial.answer["decided_at"])) for limit in limits]
    spare = [_room(ledger, span) - amounts[ledger.limit.meter] for ledger in full]
    tight = any(ledger.most_taken(span) <= ledger.least_limit(span) for ledger in full)
    report.count("P8", "with bounds within the limit" if tight else None)
    fits = all(room >= 0 for room in spare)
    report.expect("P8", not fits, f"it fitted, with {spare} to spare", denial)
    if denial.status == "denied" and full:
        report.count("periods")
        resets_at = denial.answer["resets_at"]
        right = (seconds(resets_at) if resets_at else FOREVER) in (ledger.end for ledger in full)
        report.expect("periods", right, "resets_at is not the end of the period", denial)


def _judge_wait(ledgers: Ledgers, denial: Attempt, report: Report) -> None:
    """A denial must say when to come back, if the amounts fit the next period of every limit."""
    span = Span(denial.sent - _SHARED_READING_SECONDS, denial.ended)
    amounts = denial.request["amounts"]
    waiting_helps = all(
        limit.calendar.period(denial.sent)[1] != FOREVER
        and change.op == "put"
        and amounts[limit.meter] <= change.request["limit"]
        for limit in ledgers.capping(*amounts)
        for change in limit.during(span)
    )
    if waiting_helps:
        report.count("statuses", "a denial that a reset ends")
        report.expect("statuses", denial.retry_after is not None, "no Retry-After", denial)


def _judge_shortfall(ledgers: Ledgers, key: Key, report: Report) -> None:
    for meter in key.record.get("committed", ()):
        work = Work.of(key, meter, ledgers.timeline)
        if work.taken + work.shortfall > work.held:
            report.count("shortfall", "fell short" if work.shortfall else None)
        if work.shortfall:
            admitting = [
                ledgers.at(it, key.decided_at) for it in ledgers.binding(key.decided, meter)
            ]
            excused = max((ledger.most_left_out(work) for ledger in admitting), default=0)
            if excused < work.shortfall:
                key.breach(report, "shortfall", f"{work.shortfall - excused} more {meter} fitted")


def _judge_check(ledgers: Ledgers, check: Attempt, span: Span, report: Report) -> None:
    report.count("check", check.status)
    amounts = check.request["amounts"]
    if check.status == "denied":
        _judge_denied(ledgers, check, amounts, span, report)
        return
    fitted: dict[str, bool] = {}
    for limit in ledgers.binding(span, *amounts):
        ledger = ledgers.at(limit, seconds(check.answer["decided_at"]))
        room = max(0, ledger.most_spendable(span) - ledger.least_owed(span))
        spare = room - amounts[limit.meter]
        fitted[limit.name] = spare >= 0 or fitted.get(limit.name, False)
        if spare < ledger.expired(span.earliest) - ledger.expired(
            span.earliest - _JUST_EXPIRED_SECONDS
        ):
            report.note("P8", "allowed on holds just expired")
    report.expect("check", all(fitted.values()), f"it did not fit every limit: {fitted}", check)


def _judge_capped(ledgers: Ledgers, key: Key, report: Report) -> None:
    for meter in key.record["amounts"]:
        if not ledgers.binding(key.decided, meter):
            key.breach(report, "deletes", f"decided while no limit capped {meter}")


def _judge_no_limit(ledgers: Ledgers, attempt: Attempt, span: Span, report: Report) -> None:
    meters = attempt.request["amounts"]
    report.count("deletes", "after a delete" if ledgers.capping(*meters) else "on a misspelt meter")
    capped = all(
        any("delete" not in limit.states(span) for limit in ledgers.binding(span, meter))
        for meter in meters
    )
    promise = "replace" if ledgers.replaced else "deletes"
    report.expect(promise, not capped, "no_limit, while every meter had one", attempt)


def _judge_grant_period(ledgers: Ledgers, grant: Attempt, report: Report) -> None:
    for limit in ledgers.limits:
        for change in limit.changes:
            if change.request == grant.request:
                first = limit.calendar.period(change.span.earliest - CLOCK_SECONDS)[0]
                last = limit.calendar.period(change.span.latest + CLOCK_SECONDS)[0]
                start = seconds(grant.answer["period_start"])
                current = last == -FOREVER or first <= start <= last
                report.expect("grants", current, "granted to another period", grant)
