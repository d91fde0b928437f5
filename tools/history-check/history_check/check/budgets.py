"""Whatever was allowed must have fitted, and whatever was turned down must not have."""

from ..history import Attempt, seconds
from . import holds
from .changes import FOREVER
from .faults import CLOCK_SECONDS
from .keys import Key, Span
from .ledger import Ledger, Ledgers
from .report import Report


def judge(ledgers: Ledgers, keys: list[Key], attempts: list[Attempt], report: Report) -> None:
    for key in keys:
        if key.decision == "allowed":
            _judge_allowed(ledgers, key, report)
            _judge_shortfall(ledgers, key, report)
        elif key.decision == "denied":
            denials = [a for a in key.opening if a.status == "denied"] or [key.closing]
            _judge_denied(ledgers, denials[0], key.record["amounts"], key.decided, report)
        if key.decision != "voided":
            _judge_capped(ledgers, key, report)
    for attempt in attempts:
        span = Span(attempt.sent, attempt.ended)
        if attempt.status == "no_limit":
            _judge_no_limit(ledgers, attempt, span, report)
        elif attempt.op == "check" and attempt.answered:
            _judge_check(ledgers, attempt, span, report)
        elif attempt.status == "granted":
            _judge_grant_period(ledgers, attempt, report)


def _judge_allowed(ledgers: Ledgers, key: Key, report: Report) -> None:
    instants = [key.decided.latest]
    if "committed" in key.record:
        instants.append(holds.ended(key).latest)
    for limit in ledgers.capping(*key.record["amounts"]):
        ledger = ledgers.at(limit, key.decided_at)
        for now in (Span(time, time) for time in instants):
            taken, size = ledger.least_taken(now), ledger.most_limit(now)
            if ledger.most_taken(now) + key.record["amounts"][limit.meter] >= size:
                report.count("P5")
            if taken > size:
                key.breach(report, "P5", f"{limit.name}: at least {taken} of at most {size} taken")


def _room(ledger: Ledger, span: Span) -> int:
    """What P8 leaves no excuse for refusing."""
    return ledger.least_limit(span) - ledger.most_taken(span)


def _judge_denied(
    ledgers: Ledgers, denial: Attempt, amounts: dict[str, int], span: Span, report: Report
) -> None:
    named = denial.answer.get("limit")
    limits = [limit for limit in ledgers.capping(*amounts) if named in (None, limit.name)]
    full = [ledgers.at(limit, seconds(denial.answer["decided_at"])) for limit in limits]
    spare = [_room(ledger, span) - amounts[ledger.limit.meter] for ledger in full]
    tight = any(-amounts[f.limit.meter] <= s for f, s in zip(full, spare, strict=True))
    report.count("P8", "with bounds within the limit" if tight else None)
    fits = all(room >= 0 for room in spare)
    report.expect("P8", not fits, f"it fitted, with {spare} to spare", denial)
    if denial.status == "denied" and full:
        report.count("periods")
        resets_at = denial.answer["resets_at"]
        right = (seconds(resets_at) if resets_at else FOREVER) == full[0].end
        report.expect("periods", right, "resets_at is not the end of the period", denial)


def _judge_shortfall(ledgers: Ledgers, key: Key, report: Report) -> None:
    if "committed" not in key.record:
        return
    for commit in holds.causes(key)[:1]:
        for meter, asked in commit.request.get("amounts", {}).items():
            held, short = key.record["amounts"][meter], asked > key.record["committed"][meter]
            if asked > held:
                report.count("shortfall", "fell short" if short else None)
            if short:
                span = holds.ended(key)
                limits = ledgers.capping(meter)
                # The hold is in the commit, and the tightest limit took none of the shortfall.
                own = held + (asked - key.record["committed"][meter] if len(limits) > 1 else 0)
                room = min(_room(ledgers.at(it, key.decided_at), span) + own for it in limits)
                if room > 0:
                    key.breach(report, "shortfall", f"{room} more {meter} fitted", commit)


def _judge_check(ledgers: Ledgers, check: Attempt, span: Span, report: Report) -> None:
    report.count("check", check.status)
    amounts = check.request["amounts"]
    if check.status == "denied":
        _judge_denied(ledgers, check, amounts, span, report)
        return
    for limit in ledgers.capping(*amounts):
        ledger = ledgers.at(limit, seconds(check.answer["decided_at"]))
        room = ledger.most_limit(span) - ledger.least_taken(span)
        report.expect("check", amounts[limit.meter] <= room, f"only {room} fitted", check)


def _in_force(ledgers: Ledgers, meter: str, span: Span) -> list[set[str]]:
    return [{change.op for change in limit.during(span)} for limit in ledgers.capping(meter)]


def _judge_capped(ledgers: Ledgers, key: Key, report: Report) -> None:
    for meter in key.record["amounts"]:
        if not any("put" in ops for ops in _in_force(ledgers, meter, key.decided)):
            key.breach(report, "deletes", f"decided while no limit capped {meter}")


def _judge_no_limit(ledgers: Ledgers, attempt: Attempt, span: Span, report: Report) -> None:
    meters = attempt.request["amounts"]
    report.count("deletes", "after a delete" if ledgers.capping(*meters) else "on a misspelt meter")
    capped = all({"put"} in _in_force(ledgers, meter, span) for meter in meters)
    report.expect("deletes", not capped, "no_limit, while every meter had one", attempt)


def _judge_grant_period(ledgers: Ledgers, grant: Attempt, report: Report) -> None:
    limit = ledgers.limits[grant.request["name"]]
    span = next(c.span for c in limit.changes if c.request["key"] == grant.request["key"])
    first = limit.period(span.earliest - CLOCK_SECONDS)[0]
    last = limit.period(span.latest + CLOCK_SECONDS)[0]
    current = last == -FOREVER or first <= seconds(grant.answer["period_start"]) <= last
    report.expect("grants", current, "granted to another period", grant)
