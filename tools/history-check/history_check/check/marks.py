"""`replayed` must say whether an outcome was recorded before the attempt that reports it."""

from ..history import Attempt
from . import holds
from .faults import Timeline
from .keys import Key
from .report import Report

_MAY_BE_MARKED = ("allowed", "denied", "voided", "committed", "granted", "expired", "released")


def _marked(attempt: Attempt) -> bool:
    return bool(attempt.answer.get("replayed"))


def judge(keys: list[Key], attempts: list[Attempt], timeline: Timeline, report: Report) -> None:
    for attempt in attempts:
        if _marked(attempt) and (attempt.op == "check" or attempt.status not in _MAY_BE_MARKED):
            report.breach("marks", "this answer is never marked", [attempt])
    for key in keys:
        decisions = [a for a in key.opening if a.status == key.decision]
        _judge_outcome(key, decisions, key.causes, key.known_at, timeline, report)
        ending = key.record.get("hold")
        if ending not in (None, "open"):
            endings = [a for a in key.attempts if a.status == ending]
            causes = None if ending == "expired" else holds.causes(key)
            _judge_outcome(key, endings, causes, holds.seen_ended(key), timeline, report)
        for attempt in key.attempts:
            if attempt.status == "released" and ending != "released":
                report.count("marks", "released with nothing to give back")
                if _marked(attempt):
                    key.breach(report, "marks", "no release gave a hold back", attempt)


def _judge_outcome(
    key: Key,
    answers: list[Attempt],
    causes: list[Attempt] | None,
    known_at: float,
    timeline: Timeline,
    report: Report,
) -> None:
    """`causes` is None for an outcome that needs no attempt."""
    firsts = [a for a in answers if not _marked(a)]
    if len(firsts) > 1:
        key.breach(report, "marks", "two answers claim the outcome", *firsts)
    for attempt in answers:
        report.count("marks", f"{attempt.status} again" if _marked(attempt) else None)
        if not _marked(attempt):
            if attempt.sent > known_at or (causes is not None and attempt not in causes):
                key.breach(report, "marks", "unmarked, but not the outcome's cause", attempt)
        elif causes is not None and not any(
            a.sent < attempt.ended and (not _marked(a) or timeline.may_have_been_resent(a))
            for a in causes
        ):
            key.breach(report, "marks", "marked, but no other attempt can have done it", attempt)
