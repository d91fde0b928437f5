"""Puts, deletes and grants: their order, their versions and their replays."""

from collections import defaultdict
from dataclasses import dataclass, replace
from itertools import pairwise

from ..history import Attempt, Json
from .faults import CLOCK_SECONDS
from .keys import Span
from .marks import Causes
from .periods import FOREVER, Calendar
from .report import Report
from .sums import Highest

_RECENT_CHANGES = 1024


@dataclass(frozen=True)
class Change:
    op: str
    """The call, or `replace` for a put of another limit under this one's name."""
    request: Json
    answer: Json
    span: Span


@dataclass(frozen=True, eq=False)
class Limit:
    """One definition of a name, with its acknowledged changes in order. The first created it."""

    name: str
    meter: str
    calendar: Calendar
    changes: list[Change]

    def during(self, span: Span) -> list[Change]:
        """The puts and deletes that can have been in force at some instant of it."""
        settings = [change for change in self.changes if change.op != "grant"]
        ends = [change.span.latest for change in settings[1:]] + [FOREVER]
        return [
            change
            for change, end in zip(settings, ends, strict=True)
            if change.span.earliest <= span.latest and end >= span.earliest
        ]

    def states(self, span: Span) -> set[str]:
        return {change.op for change in self.during(span)}

    def may_be_absent(self, start: float, end: float) -> bool:
        """Whether it can have been not yet made, or deleted, through all of that period."""
        first, last = start + CLOCK_SECONDS, end - CLOCK_SECONDS
        puts = [change.span for change in self.changes if change.op == "put"]
        return self.changes[0].span.latest >= last or (
            self.states(Span(first, first)) != {"put"}
            and not any(first < put.earliest and put.latest < last for put in puts)
            and self.states(Span(last, last)) != {"put"}
        )


def judge(attempts: list[Attempt], found: Causes, report: Report) -> list[Limit]:
    by_name: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt.op in ("put", "delete", "grant", "get"):
            by_name[attempt.request["name"]].append(attempt)
    limits = []
    for name, calls in by_name.items():
        own = _without_reused_keys(calls, report)
        limits += _limits(name, _changes(own, found, report), report)
        _judge_versions(own, report)
        _judge_conditions(own, report)
    return limits


def _without_reused_keys(attempts: list[Attempt], report: Report) -> list[Attempt]:
    """Callers give a key to another change only after the first was acknowledged."""
    firsts: dict[str | None, Attempt] = {}
    kept = []
    for attempt in attempts:
        first = firsts.setdefault(attempt.request.get("key"), attempt)
        reused = (attempt.op, attempt.request) != (first.op, first.request)
        if attempt.answered and (reused or attempt.status == "mismatch"):
            report.count("mismatch", f"of a {attempt.op}")
            right = reused and attempt.status == "mismatch"
            report.expect("mismatch", right, "wrongly matched against its key", first, attempt)
        if not reused:
            kept.append(attempt)
    return kept


def _limits(name: str, changes: list[Change], report: Report) -> list[Limit]:
    limits: dict[tuple[str, Calendar], Limit] = {}
    current = None
    for change in changes:
        if change.op == "put":
            shape = (change.answer["meter"], Calendar.of(change.request))
            old, current = current, limits.setdefault(shape, Limit(name, *shape, []))
            if old and old is not current:
                report.count("replace")
                old.changes.append(replace(change, op="replace"))
        if current:
            current.changes.append(change)
    return list(limits.values())


def _changes(attempts: list[Attempt], found: Causes, report: Report) -> list[Change]:
    by_key: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt.op != "get" and not attempt.refused:
            by_key[attempt.request["key"]].append(attempt)
    changes = []
    for own in by_key.values():
        done = [a for a in own if a.status in ("ok", "granted")]
        if not done:
            continue
        first = min(done, key=lambda a: a.ended)
        promise = "grants" if first.op == "grant" else "changes"
        report.count(promise, "resent" if len(own) > 1 else None)
        for attempt in own:
            same = attempt.answer | {"replayed": True} == first.answer | {"replayed": True}
            report.expect(promise, same or attempt.in_doubt, "a resend differs", first, attempt)
        if first.op == "grant":
            once = sum(not a.answer.get("replayed") for a in done) <= 1
            report.expect(promise, once, "granted twice", *done)
            _judge_grant_marks(own, first, found, report)
        changes.append(
            Change(first.op, first.request, first.answer, Span(own[0].sent, first.ended))
        )
    return sorted(changes, key=lambda change: change.span.earliest)


def _judge_grant_marks(
    copies: list[Attempt], first: Attempt, found: Causes, report: Report
) -> None:
    granted = [a for a in copies if a.status == "granted"]
    unexplained = found.unexplained(granted, granted + [a for a in copies if a.in_doubt])
    for attempt in granted:
        report.count("marks")
        late = not attempt.answer.get("replayed") and attempt.sent > first.ended
        right = not late and attempt not in unexplained
        report.expect("marks", right, "a grant is wrongly marked", attempt, *copies)


def _judge_versions(attempts: list[Attempt], report: Report) -> None:
    """Versions name one size each, and never go back, apart from in a change's own replay."""
    versioned = [a for a in attempts if a.status == "ok"]
    newest = Highest((a.ended, a.answer["version"]) for a in versioned)
    sizes: dict[int, Attempt] = {}
    first_sent: dict[str, float] = {}
    for attempt in attempts:
        began = attempt.sent
        if attempt.op != "get":
            began = first_sent.setdefault(attempt.request["key"], began)
        if attempt.status == "ok":
            version, size = attempt.answer["version"], attempt.answer["limit"]
            other = sizes.setdefault(version, attempt)
            report.expect("changes", other.answer["limit"] == size, "two sizes", other, attempt)
            report.expect("changes", size == attempt.request.get("limit", size), "resized", attempt)
            report.expect("changes", version >= newest.before(began), "an old version", attempt)
            if newest.before(attempt.sent) > version + _RECENT_CHANGES:
                report.count("changes", f"resent after {_RECENT_CHANGES:,} others")
    _judge_sizes(attempts, sizes, report)


def _judge_sizes(attempts: list[Attempt], seen: dict[int, Attempt], report: Report) -> None:
    """A new size needs a put of its own: one acknowledged as this version, or one left in doubt."""
    puts = [a for a in attempts if a.op == "put" and not _failed(a)]
    versions = {a.request["key"]: a.answer["version"] for a in puts if a.answered}
    possible: dict[int, set[int | None]] = defaultdict(set)
    for put in puts:
        possible[put.request["limit"]].add(versions.get(put.request["key"]))
    for (old, before), (new, after) in pairwise(sorted(seen.items())):
        size = after.answer["limit"]
        if size != before.answer["limit"]:
            caused = any(version is None or old < version <= new for version in possible[size])
            report.expect("changes", caused, "no put can have made this change", before, after)


def _failed(attempt: Attempt) -> bool:
    return attempt.refused or attempt.status in ("conflict", "mismatch")


def _judge_conditions(attempts: list[Attempt], report: Report) -> None:
    newest = Highest((a.ended, a.answer["version"]) for a in attempts if a.status == "ok")
    changing = [a for a in attempts if a.op != "get" and not _failed(a)]
    winners: dict[int, Attempt] = {}
    for attempt in attempts:
        condition = attempt.request.get("if_version")
        if condition is None or not attempt.answered:
            continue
        report.count("if_version", attempt.status)
        key = attempt.request["key"]
        if attempt.status == "ok":
            winner = winners.setdefault(condition, attempt)
            report.expect("if_version", winner.request["key"] == key, "two won", winner, attempt)
            follows = attempt.answer["version"] == condition + 1
            report.expect("if_version", follows, "won against another version", attempt)
        elif newest.before(attempt.ended) <= condition:
            rivals = (
                a
                for a in changing
                if a.sent < attempt.ended and a.request.get("if_version", condition) == condition
                if a.request["key"] != key and a.answer.get("version", FOREVER) > condition
            )
            report.expect("if_version", any(rivals), "a conflict without a rival", attempt)
