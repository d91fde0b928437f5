"""Everything said about a key must agree with its closing lookup, and with the order in time."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from ..history import Attempt, Json, seconds
from .answers import DECISIONS
from .faults import BAD_DISKS, CLOCK_SECONDS, CRASHES, RESHAPES, Timeline
from .report import Report

OPENING = ("charge", "reserve", "record")
SETTLING = ("commit", "release", "extend")
_UNKNOWN_KEY = ("not_found", "no_limit", "too_old")
_IMPLY_A_RECORD = (*DECISIONS, "found", "committed", "released", "extended", "expired", "conflict")


@dataclass(frozen=True)
class Span:
    """Something took effect at one instant in here."""

    earliest: float
    latest: float


@dataclass(eq=False)
class Key:
    attempts: list[Attempt]
    closing: Attempt
    """The lookup that says what came of them."""

    @property
    def record(self) -> Json:
        return self.closing.answer

    @property
    def decision(self) -> str | None:
        return self.record.get("decision")

    @cached_property
    def decided_at(self) -> float:
        return seconds(self.record["decided_at"])

    @cached_property
    def opening(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.op in OPENING]

    @cached_property
    def causes(self) -> list[Attempt]:
        """The attempts that can have made the decision."""
        if self.decision == "voided":
            able = [a for a in self.attempts if a.op == "release" or _finishes(a)]
        else:
            able = [a for a in self.opening if not _finishes(a)]
        return [a for a in able if a.in_doubt or a.decision in (*DECISIONS, "released")]

    @cached_property
    def known_at(self) -> float:
        return min(a.ended for a in self.attempts if a.status in _IMPLY_A_RECORD)

    @cached_property
    def decided(self) -> Span:
        return Span(min(a.sent for a in self.causes or self.attempts), self.known_at)

    def breach(self, report: Report, promise: str, why: str, *attempts: Attempt) -> None:
        report.breach(promise, why, [*attempts, self.closing, *self.attempts])


def _finishes(attempt: Attempt) -> bool:
    return bool(attempt.request.get("finish_only"))


def _is_closing(attempt: Attempt) -> bool:
    return attempt.closing and attempt.op == "lookup" and attempt.answered


def all_closed(attempts: list[Attempt]) -> bool:
    closed = {a.request["key"] for a in attempts if _is_closing(a)}
    return all(a.request["key"] in closed for a in attempts if a.op in OPENING)


def judge(attempts: list[Attempt], timeline: Timeline, report: Report) -> list[Key]:
    """Returns the keys of one workspace that have a record."""
    by_key: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt.op in (*OPENING, *SETTLING, "lookup"):
            by_key[attempt.request["key"]].append(attempt)
    keys = []
    for own in by_key.values():
        lookups = [a for a in own if _is_closing(a)]
        if not lookups:
            report.breach("recovery", "no closing lookup was answered", own)
            continue
        key = Key(own, lookups[-1])
        _judge_survival(key, timeline, report)
        _judge_refusals(key, report)
        if key.decision:
            _judge_resends(key, timeline, report)
            _judge_stamp(key, timeline, report)
            keys.append(key)
    return keys


def _judge_survival(key: Key, timeline: Timeline, report: Report) -> None:
    if not any(a.status in _IMPLY_A_RECORD for a in key.attempts):
        return
    if timeline.between(CRASHES, key.known_at, key.closing.sent):
        report.count("P2")
    if timeline.between(BAD_DISKS, key.known_at, key.closing.sent):
        report.count("P9", "keys outlived a bad disk")
    for attempt in key.attempts:
        if attempt.sent > key.known_at and attempt.status in _UNKNOWN_KEY:
            promise = "P9" if timeline.between(BAD_DISKS, key.known_at, attempt.ended) else "P2"
            key.breach(report, promise, "an acknowledged key is gone", attempt)


def _judge_refusals(key: Key, report: Report) -> None:
    refused = [a for a in key.opening if a.status in ("moving", "busy")]
    if refused and all(a.refused or _finishes(a) for a in key.opening):
        report.count("P6", "keys dropped after a refusal")
    if not key.causes:
        for status in {a.status for a in key.opening}.intersection(_UNKNOWN_KEY):
            report.note("P6", f"keys dropped after {status}")
    if not key.decision:
        return
    if not key.causes:
        promise = "P4" if any(map(_finishes, key.opening)) and not refused else "P6"
        key.breach(report, promise, "no attempt can have made this decision")
    elif key.decided.earliest > key.decided.latest:
        key.breach(report, "P6", "decided before any attempt that was not refused")


def _judge_resends(key: Key, timeline: Timeline, report: Report) -> None:
    answers = [a for a in key.opening if a.decision in DECISIONS]
    if len(answers) > 1 or (answers and len(key.causes) > 1):
        report.count("replays")
        if key.decision == "allowed":
            report.count("P1")
    firsts = [a for a in answers if not a.answer.get("replayed")]
    if len(firsts) > 1:
        promise = "P1" if all(a.decision == "allowed" for a in firsts) else "replays"
        key.breach(report, promise, "decided twice", *firsts)
    elif firsts and firsts[0].sent > key.known_at:
        key.breach(report, "replays", "a repeated answer is not marked", *firsts)
    if len({(a.answer.get("limit"), a.answer.get("resets_at")) for a in answers}) > 1:
        key.breach(report, "replays", "the denials differ", *answers)
    denier = None if "shortfall" in key.record else key.record.get("limit")
    if answers and answers[0].answer.get("limit") != denier:
        key.breach(report, "replays", "the lookup names another limit", answers[0])

    for attempt in key.attempts:
        if attempt.op == "lookup" and attempt.status == "found":
            fixed = ("decision", "amounts", "decided_at")
            if any(attempt.answer[field] != key.record[field] for field in fixed):
                key.breach(report, "P3", "the record changed", attempt)
        elif attempt.op in OPENING and attempt.decision in (*DECISIONS, "mismatch"):
            _judge_resend(key, attempt, timeline, report)


def _judge_resend(key: Key, attempt: Attempt, timeline: Timeline, report: Report) -> None:
    same = attempt.op == key.opening[0].op and attempt.request["amounts"] == key.record["amounts"]
    if attempt.status == "mismatch" or not (same or key.decision == "voided"):
        report.count("mismatch")
        if attempt.status == "voided":
            key.breach(report, "P4", "voided did not stay true", attempt)
        elif same or attempt.status != "mismatch":
            key.breach(report, "mismatch", "wrongly matched against the first call", attempt)
        return
    if _finishes(attempt):
        report.count("P4", attempt.status)
    if attempt.sent > key.known_at:
        reshaped = timeline.between(RESHAPES, key.known_at, attempt.sent)
        report.count("P3", "after some split or move" if reshaped else None)
    stamp = attempt.answer.get("decided_at", key.record["decided_at"])
    if attempt.decision != key.decision or stamp != key.record["decided_at"]:
        key.breach(report, "P4" if _finishes(attempt) else "P3", "the decision changed", attempt)


def _judge_stamp(key: Key, timeline: Timeline, report: Report) -> None:
    skewed = timeline.skewed(key.decided.earliest)
    if skewed:
        report.count("P9", "stamps under a wrong clock")
    span = key.decided
    if not span.earliest - CLOCK_SECONDS <= key.decided_at <= span.latest + CLOCK_SECONDS:
        key.breach(report, "P9" if skewed else "periods", "stamped outside the request")
