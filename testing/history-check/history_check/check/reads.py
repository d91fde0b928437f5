"""Each figure of a usage read must lie within what the rest of the history allows."""

from collections import defaultdict
from dataclasses import dataclass

from ..history import Attempt, Json, seconds
from . import holds
from .faults import CLOCK_SECONDS
from .keys import OPENING, Key, Span
from .ledger import Ledger, Ledgers
from .periods import FOREVER
from .report import Report
from .sums import Highest

FINAL_SECONDS = 10
"""What "within seconds" is taken to mean."""


@dataclass(frozen=True)
class Read:
    attempt: Attempt
    row: Json
    ledger: Ledger
    report: Report

    @property
    def span(self) -> Span:
        return Span(self.attempt.sent, self.attempt.ended)

    def within(self, promise: str, figure: str, value: int, least: float, most: float) -> None:
        if not least <= value <= most:
            why = f"{self.row['name']}: {figure} is {value}, outside {least} to {most}"
            self.report.breach(promise, why, [self.attempt])


def judge(ledgers: Ledgers, keys: list[Key], attempts: list[Attempt], report: Report) -> None:
    by_name = {key.closing.request["key"]: key for key in keys}
    by_ledger: dict[Ledger, list[Read]] = defaultdict(list)
    for attempt in attempts:
        _judge_presence(ledgers, attempt, report)
        for row in attempt.answer.get("usage", ()):
            if not (ledger := ledgers.of(row)):
                report.breach("periods", f"{row['name']} has no such period", [attempt])
                continue
            read = Read(attempt, row, ledger, report)
            by_ledger[read.ledger].append(read)
            _judge_period(read)
            _judge_figures(read)
            _judge_debt(read)
            _judge_limit(read)
            _judge_final(read)
            if key := by_name.get(attempt.request.get("key")):
                _judge_own_charge(read, key)
    for reads in by_ledger.values():
        _judge_rising(reads, "P7", "used")
        _judge_rising(reads, "overage", "used", "overage")


def _judge_rising(reads: list[Read], promise: str, *figures: str) -> None:
    sums = [(read, sum(read.row[figure] for figure in figures)) for read in reads]
    highest = Highest((read.attempt.ended, total) for read, total in sums)
    for read, total in sums:
        earlier = highest.before(read.attempt.sent)
        read.within(promise, f"{' + '.join(figures)}, read again,", total, earlier, FOREVER)


def _judge_presence(ledgers: Ledgers, attempt: Attempt, report: Report) -> None:
    if attempt.request.get("include_usage") and attempt.status in (
        "allowed",
        "denied",
        "committed",
    ):
        report.count("include_usage", "usage_error" if "usage_error" in attempt.answer else None)
        given = "usage" in attempt.answer or "usage_error" in attempt.answer
        report.expect("include_usage", given, "no usage came back", attempt)
    if "usage" in attempt.answer and "ended_from" not in attempt.request:
        _judge_live(ledgers, attempt, report)
        _judge_deleted(ledgers, attempt, report)


def _judge_live(ledgers: Ledgers, attempt: Attempt, report: Report) -> None:
    span = Span(attempt.sent, attempt.ended)
    live = [row for row in attempt.answer["usage"] if not row.get("deleted")]
    names = {row["name"] for row in live}
    promise = "replace" if ledgers.replaced else "deletes"
    report.expect(promise, len(names) == len(live), "a limit is listed twice", attempt)
    for ledger in filter(None, map(ledgers.of, live)):
        right = "put" in ledger.limit.states(span)
        report.expect(promise, right, f"{ledger.limit.name} is listed, but gone", attempt)
    for name in {limit.name for limit in ledgers.limits} - names:
        right = any(
            "delete" in it.states(span)
            or it.may_be_absent(asked.start, asked.end)
            or _is_empty_and_later(asked, attempt)
            for it in ledgers.limits
            if it.name == name
            for asked in [ledgers.at(it, _moments(attempt)[0])]
        )
        report.expect(promise, right, f"{name} is left out", attempt)


def _is_empty_and_later(ledger: Ledger, attempt: Attempt) -> bool:
    """A read of an instant before a lifetime was put leaves out its empty row."""
    return (
        "at" in attempt.request
        and ledger.end == FOREVER
        and _moments(attempt)[0] < ledger.limit.changes[0].span.latest + CLOCK_SECONDS
        and not ledger.least_work(attempt.sent)
        and not ledger.least_taken(Span(attempt.sent, attempt.ended))
    )


def _judge_deleted(ledgers: Ledgers, attempt: Attempt, report: Report) -> None:
    rows, span = attempt.answer["usage"], Span(attempt.sent, attempt.ended)
    deleted = [row for row in rows if row.get("deleted")]
    if "include_deleted" not in attempt.request:
        report.expect("deletes", not deleted, "a deleted limit is listed unasked", attempt)
        return
    for ledger in filter(None, map(ledgers.of, deleted)):
        report.count("deletes", "read while deleted")
        gone = ledger.limit.states(span) != {"put"}
        report.expect("deletes", gone, "a live limit is called deleted", attempt)
    listed = [ledger.limit for ledger in filter(None, map(ledgers.of, rows))]
    report.expect("deletes", len(set(listed)) == len(listed), "a limit is listed twice", attempt)
    first, last = _moments(attempt)
    for limit in ledgers.limits:
        if limit not in listed and last < (ledger := ledgers.at(limit, first)).end:
            unused = not ledger.least_taken(span) and not ledger.least_work(span.earliest)
            report.expect("deletes", unused, f"{limit.name} has usage, but is left out", attempt)


def _moments(attempt: Attempt) -> tuple[float, float]:
    """The earliest and the latest instant whose period the read may show."""
    if "at" in attempt.request:
        return seconds(attempt.request["at"]), seconds(attempt.request["at"])
    return attempt.sent - CLOCK_SECONDS, attempt.ended + CLOCK_SECONDS


def _judge_period(read: Read) -> None:
    ledger, attempt = read.ledger, read.attempt
    made = ledger.limit.changes[0].span.earliest - CLOCK_SECONDS < ledger.end
    read.report.expect("periods", made, f"{ledger.limit.name} was not made yet", attempt)
    if ledger.end < FOREVER and "ended_from" not in attempt.request:
        zone = ledger.limit.calendar.zone.key
        read.report.count("periods", None if zone == "UTC" else "in other zones")
        first, last = _moments(attempt)
        right = ledger.start <= last and first < ledger.end
        read.report.expect("periods", right, f"{ledger.limit.name}: another period", attempt)


def _judge_figures(read: Read) -> None:
    ledger, row, span, closing = read.ledger, read.row, read.span, read.attempt.closing
    used, held = row["used"], row["held"]
    read.report.count("P7")
    read.within("P2" if closing else "P7", "used", used, ledger.least_used(span.earliest), FOREVER)
    read.within("P1" if closing else "P7", "used", used, 0, ledger.most_work(span.latest))
    read.within("P7", "used + held", used + held, ledger.least_taken(span), FOREVER)
    work, known_at = used + row["overage"], FOREVER if row["final"] else span.earliest
    least, most = ledger.least_work(known_at), ledger.most_work(span.latest)
    read.report.count("overage", "above 0" if row["overage"] else None)
    read.within("overage", "used + overage", work, least, most)
    read.within("overage", "overage", row["overage"], 0, ledger.most_overage.by(span.latest))
    read.within("expiry", "held", held, 0, ledger.most_held(span))
    read.within("P5", "used + held", used + held, 0, row["limit"])
    remaining = max(0, row["limit"] - work - held)
    read.within("P7", "remaining", row["remaining"], remaining, remaining)


def _judge_debt(read: Read) -> None:
    """Overage is only what lies beyond the limit, and no open hold has been taken to repay it."""
    ledger, row, span = read.ledger, read.row, read.span
    work = row["used"] + row["overage"]
    repaid = ledger.most_overage.by(span.earliest) > row["overage"]
    read.report.count("debt", "reads after a repayment" if repaid else None)
    beyond = (work if row["final"] else ledger.most_taken(span)) - row["limit"]
    read.within("debt", "overage", row["overage"], 0, max(0, beyond))
    read.within("debt", "all taken", work + row["held"], ledger.least_owed(span), FOREVER)


def _judge_limit(read: Read) -> None:
    ledger, row, span = read.ledger, read.row, read.span
    sizes = ledger.sizes(span)
    promise = "grants" if sizes[0].change.op == "grant" else "changes"
    if any(ledger.least_taken(span) > size.asked or size.most > size.asked for size in sizes):
        promise = "cuts"
        read.report.count(promise, "after a raise" if sizes[0].is_raise else None)
    if ledger.end > ledger.limit.changes[0].span.latest:
        taken = row["used"] if row["final"] else ledger.most_taken(span)
        needed = max(max(size.spendable, taken + size.granted) for size in sizes)
        most = min(ledger.most_limit(span), needed)
        read.within(promise, "limit", row["limit"], ledger.least_limit(span), most)
    if row.get("deleted"):
        return
    if ledger.end == FOREVER:
        # A lifetime's grants never lapse, so what a cut aims at includes them.
        aims = [size.asked for size in sizes]
    elif read.attempt.request.keys().isdisjoint(("at", "ended_from")):
        aims = [c.request["limit"] for c in ledger.limit.during(span) if c.op == "put"]
    else:
        return
    shown = row["next_limit" if "next_limit" in row else "limit"]
    read.report.expect(promise, shown in aims, f"next_limit is none of {aims}", read.attempt)


def _judge_final(read: Read) -> None:
    ledger, row, attempt, report = read.ledger, read.row, read.attempt, read.report
    if row["final"]:
        total = ledger.most_work(FOREVER)
        if total:
            report.count("final")
        read.within("final", "used", row["used"], ledger.least_used(FOREVER), total)
        report.expect("final", attempt.ended > ledger.end - CLOCK_SECONDS, "too soon", attempt)
    else:
        report.expect("final", attempt.sent < ledger.quiet_from + FINAL_SECONDS, "late", attempt)


def _judge_own_charge(read: Read, key: Key) -> None:
    ledger, attempt, meter = read.ledger, read.attempt, read.ledger.limit.meter
    if key not in ledger.keys:
        return
    if attempt.op in OPENING and attempt.status == "allowed" and "hold" not in key.record:
        own, known_at = key.record["amounts"].get(meter, 0), key.decided.latest
    elif attempt.status == "committed" and "committed" in key.record:
        span = holds.ended(key) if "hold" in key.record else key.decided
        own, known_at = key.record["committed"].get(meter, 0), span.latest
    else:
        return
    if known_at > attempt.sent:
        least = ledger.least_used(attempt.sent) + own
        read.within("include_usage", "used", read.row["used"], least, FOREVER)
