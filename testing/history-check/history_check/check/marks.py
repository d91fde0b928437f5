"""`replayed` must say whether an outcome was recorded before the attempt that reports it."""

from collections import Counter, defaultdict

from ..history import Attempt
from . import holds
from .faults import Timeline
from .keys import Key
from .report import Report

_MAY_BE_MARKED = ("allowed", "denied", "voided", "committed", "granted", "expired", "released")
_EXCUSED_REQUESTS = 3
_EXCUSED_SHARE = 0.02
_MOST_FOR_SHARE = 50
"""Only what is in flight at a fault can be resent, and that does not grow with the rate."""


class Causes:
    """Finds what made a marked outcome: another attempt, or an earlier try that a node names.

    A node can be wrong in both the mark and the header, so its word is taken only so often.
    """

    def __init__(self, timeline: Timeline, report: Report) -> None:
        self._timeline = timeline
        self._report = report
        self._outcomes: Counter[str] = Counter()
        self._excused: dict[str, dict[tuple[str, float], Attempt]] = defaultdict(dict)
        """By status and HTTP request, since all the calls of a batch are resent together."""

    def unexplained(self, answers: list[Attempt], causes: list[Attempt]) -> list[Attempt]:
        """Of the answers that report one outcome, the marked ones that nothing can have caused."""
        self._outcomes.update({a.status for a in answers})
        others = [a for a in causes if not _marked(a)]
        resent = [a for a in causes if a.resent and self._timeline.may_have_been_resent(a)]
        unexplained = []
        for answer in answers:
            if not _marked(answer) or any(a.sent < answer.ended for a in others):
                continue
            if cause := next((a for a in resent if a.sent < answer.ended), None):
                self._excused[answer.status][cause.node, cause.sent] = cause
                self._report.count("marks", f"{answer.status} after a node's own resend")
            else:
                unexplained.append(answer)
        return unexplained

    def judge(self) -> None:
        for status, excused in self._excused.items():
            share = min(_MOST_FOR_SHARE, _EXCUSED_SHARE * self._outcomes[status])
            seldom = len(excused) <= _EXCUSED_REQUESTS + share
            self._report.expect("marks", seldom, "too many are called resent", *excused.values())


def _marked(attempt: Attempt) -> bool:
    return bool(attempt.answer.get("replayed"))


def judge(keys: list[Key], attempts: list[Attempt], found: Causes, report: Report) -> None:
    for attempt in attempts:
        if _marked(attempt) and (attempt.op == "check" or attempt.status not in _MAY_BE_MARKED):
            report.breach("marks", "this answer is never marked", [attempt])
        if attempt.resent and not _marked(attempt):
            report.breach("marks", "called resent, but not marked", [attempt])
        if attempt.status == "expired":
            report.count("marks", "expired")
            report.expect("marks", _marked(attempt), "a hold expires by itself", attempt)
    for key in keys:
        decisions = [a for a in key.opening if a.decision == key.decision]
        _judge_outcome(key, decisions, key.causes, key.known_at, found, report)
        ending = key.record.get("hold")
        if ending in ("committed", "released"):
            endings = [a for a in key.attempts if a.status == ending]
            _judge_outcome(key, endings, holds.causes(key), holds.seen_ended(key), found, report)
        for attempt in key.attempts:
            if attempt.status == "released" and ending != "released":
                report.count("marks", "released with nothing to give back")
                if _marked(attempt):
                    key.breach(report, "marks", "no release gave a hold back", attempt)


def _judge_outcome(
    key: Key,
    answers: list[Attempt],
    causes: list[Attempt],
    known_at: float,
    found: Causes,
    report: Report,
) -> None:
    firsts = [a for a in answers if not _marked(a)]
    if len(firsts) > 1:
        key.breach(report, "marks", "two answers claim the outcome", *firsts)
    for attempt in answers:
        report.count("marks", f"{attempt.status} again" if _marked(attempt) else None)
        if not _marked(attempt) and (attempt.sent > known_at or attempt not in causes):
            key.breach(report, "marks", "unmarked, but not the outcome's cause", attempt)
    for attempt in found.unexplained(answers, causes):
        key.breach(report, "marks", "marked, but no other attempt can have done it", attempt)
