"""Each figure of a usage read must lie within what the rest of the history allows."""

from collections import defaultdict
from dataclasses import dataclass

from ..history import Attempt, Json, seconds
from . import holds
from .changes import FOREVER
from .faults import CLOCK_SECONDS
from .keys import OPENING, Key, Span
from .ledger import Ledger, Ledgers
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
            limit = ledgers.limits[row["name"]]
            end = seconds(row["period_end"]) if row["period_end"] else FOREVER
            read = Read(attempt, row, ledgers.at(limit, end - 1), report)
            by_ledger[read.ledger].append(read)
            _judge_period(read, end)
            _judge_figures(read)
            _judge_limit(read)
            _judge_final(read)
            if key := by_name.get(attempt.request.get("key")):
                _judge_own_charge(read, key)
    for reads in by_ledger.values():
        highest = Highest((read.attempt.ended, read.row["used"]) for read in reads)
        for read in reads:
            earlier = highest.before(read.attempt.sent)
            read.within("P7", "used, after earlier reads,", read.row["used"], earlier, FOREVER)


def _judge_presence(ledgers: Ledgers, attempt: Attempt, report: Report) -> None:
    if attempt.request.get("include_usage") and attempt.status in (
        "allowed",
        "denied",
        "committed",
    ):
        report.count("include_usage", "usage_error" if "usage_error" in attempt.answer else None)
        given = "usage" in attempt.answer or "usage_error" in attempt.answer
        report.expect("include_usage", given, "no usage came back", attempt)
    if "usage" in attempt.answer:
        _judge_deleted(ledgers, attempt, report)
        listed = {row["name"] for row in attempt.answer["usage"] if not row.get("deleted")}
        for name, limit in ledgers.limits.items():
            ops = {change.op for change in limit.during(Span(attempt.sent, attempt.ended))}
            right = ("put" if name in listed else "delete") in ops
            report.expect("deletes", right, f"{name} is wrongly listed or left out", attempt)


def _judge_deleted(ledgers: Ledgers, attempt: Attempt, report: Report) -> None:
    rows = attempt.answer["usage"]
    names = {row["name"] for row in rows}
    report.expect("deletes", len(names) == len(rows), "a limit is listed twice", attempt)
    if "include_deleted" not in attempt.request:
        unasked = any(row.get("deleted") for row in rows)
        report.expect("deletes", not unasked, "a deleted limit is listed unasked", attempt)
        return
    for row in rows:
        if row.get("deleted"):
            report.count("deletes", "read while deleted")
    span = Span(attempt.sent, attempt.ended)
    for name in ledgers.limits.keys() - names:
        ledger = ledgers.at(ledgers.limits[name], attempt.sent - CLOCK_SECONDS)
        if attempt.ended + CLOCK_SECONDS < ledger.end:
            unused = not ledger.least_taken(span)
            report.expect("deletes", unused, f"{name} has usage, but is left out", attempt)


def _judge_period(read: Read, end: float) -> None:
    ledger, attempt = read.ledger, read.attempt
    first, last = attempt.sent - CLOCK_SECONDS, attempt.ended + CLOCK_SECONDS
    if "at" in attempt.request:
        first = last = seconds(attempt.request["at"])
    if ledger.end < FOREVER or end < FOREVER:
        read.report.count("periods")
        bounds = (seconds(read.row["period_start"]), end) == (ledger.start, ledger.end)
        right = bounds and ledger.start <= last and first < ledger.end
        read.report.expect("periods", right, f"{read.row['name']}: another period", attempt)


def _judge_figures(read: Read) -> None:
    ledger, row, span, closing = read.ledger, read.row, read.span, read.attempt.closing
    used, held = row["used"], row["held"]
    read.report.count("P7")
    read.within("P2" if closing else "P7", "used", used, ledger.least_used(span.earliest), FOREVER)
    read.within("P1" if closing else "P7", "used", used, 0, ledger.most_used(span.latest))
    read.within("P7", "used + held", used + held, ledger.least_taken(span), FOREVER)
    work, known_at = used + row["overage"], FOREVER if row["final"] else span.earliest
    least, most = ledger.least_work(known_at), ledger.most_work(span.latest)
    read.within("shortfall", "used + overage", work, least, most)
    read.within("expiry", "held", held, 0, ledger.most_held(span))
    read.within("P5", "used + held", used + held, 0, row["limit"])
    remaining = row["limit"] - used - held
    read.within("P7", "remaining", row["remaining"], remaining, remaining)


def _judge_limit(read: Read) -> None:
    ledger, row, span = read.ledger, read.row, read.span
    sizes = ledger.sizes(span)
    promise = "grants" if sizes[0].change.op == "grant" else "changes"
    if any(size.is_cut for size in sizes):
        promise = "cuts"
        read.report.count(promise)
    if ledger.end > ledger.limit.changes[0].span.latest:
        read.within(
            promise, "limit", row["limit"], ledger.least_limit(span), ledger.most_limit(span)
        )
    if row.get("deleted"):
        return
    if ledger.end == FOREVER:
        # A lifetime's grants never lapse, so what a cut aims at includes them.
        aims = [size.asked for size in sizes]
    elif "at" not in read.attempt.request:
        aims = [c.request["limit"] for c in ledger.limit.during(span) if c.op == "put"]
    else:
        return
    shown = row["next_limit" if "next_limit" in row else "limit"]
    read.report.expect(promise, shown in aims, f"next_limit is none of {aims}", read.attempt)


def _judge_final(read: Read) -> None:
    ledger, row, attempt, report = read.ledger, read.row, read.attempt, read.report
    if row["final"]:
        total = ledger.most_used(FOREVER)
        if total:
            report.count("final")
        read.within("final", "used", row["used"], ledger.least_used(FOREVER), total)
        report.expect("final", attempt.ended > ledger.end - CLOCK_SECONDS, "too soon", attempt)
    else:
        report.expect("final", attempt.sent < ledger.quiet_from + FINAL_SECONDS, "late", attempt)


def _judge_own_charge(read: Read, key: Key) -> None:
    ledger, attempt, meter = read.ledger, read.attempt, read.ledger.limit.meter
    if attempt.op in OPENING and attempt.status == "allowed" and "hold" not in key.record:
        own, known_at = key.record["amounts"].get(meter, 0), key.decided.latest
    elif attempt.status == "committed" and "committed" in key.record:
        own, known_at = key.record["committed"].get(meter, 0), holds.ended(key).latest
    else:
        return
    if known_at > attempt.sent and ledger.start <= key.decided_at < ledger.end:
        least = ledger.least_used(attempt.sent) + own
        read.within("include_usage", "used", read.row["used"], least, FOREVER)
