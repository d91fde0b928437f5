"""`replayed` must say whether an outcome was recorded before the attempt that reports it."""

from collections import Counter, defaultdict

from ..history import Attempt
from . import holds
from .faults import Timeline
from .keys import Key
from .report import Report

_MAY_BE_MARKED = ("allowed", "denied", "voided", "committed", "granted", "expired", "released")
_EXCUSED_OUTCOMES = 3
_EXCUSED_SHARE = 0.02
_MOST_FOR_SHARE = 50
"""Only what is in flight at a fault can be resent, and that does not grow with the rate."""


class Causes:
    """Finds what made a marked outcome: another attempt or, seldom, a node's own earlier try.

    Faults cover nearly all of a run, so without a cap that excuse would cover any mark.
    """

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._outcomes: Counter[str] = Counter()
        self._excused: dict[str, list[Attempt]] = defaultdict(list)

    def unexplained(self, answers: list[Attempt], causes: list[Attempt]) -> list[Attempt]:
        """Of the answers that report one outcome, the marked ones that nothing can have caused."""
        self._outcomes.update({a.status for a in answers})
        lone = [
            answer
            for answer in answers
            if _marked(answer) and not any(a.sent < answer.ended and not _marked(a) for a in causes)
        ]
        resent = [a for a in causes if self._timeline.may_have_been_resent(a)]
        excused = [answer for answer in lone if any(a.sent < answer.ended for a in resent)]
        if excused:
            self._excused[excused[0].status].append(excused[0])
        return [answer for answer in lone if answer not in excused]

    def judge(self, report: Report) -> None:
        for status, excused in self._excused.items():
            report.details["marks"][f"{status} after a node's own resend"] = len(excused)
            share = min(_MOST_FOR_SHARE, _EXCUSED_SHARE * self._outcomes[status])
            seldom = len(excused) <= _EXCUSED_OUTCOMES + share
            report.expect("marks", seldom, "too many lone attempts are marked", *excused)


def _marked(attempt: Attempt) -> bool:
    return bool(attempt.answer.get("replayed"))


def judge(keys: list[Key], attempts: list[Attempt], found: Causes, report: Report) -> None:
    for attempt in attempts:
        if _marked(attempt) and (attempt.op == "check" or attempt.status not in _MAY_BE_MARKED):
            report.breach("marks", "this answer is never marked", [attempt])
    for key in keys:
        decisions = [a for a in key.opening if a.status == key.decision]
        _judge_outcome(key, decisions, key.causes, key.known_at, found, report)
        ending = key.record.get("hold")
        if ending not in (None, "open"):
            endings = [a for a in key.attempts if a.status == ending]
            causes = None if ending == "expired" else holds.causes(key)
            _judge_outcome(key, endings, causes, holds.seen_ended(key), found, report)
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
    found: Causes,
    report: Report,
) -> None:
    """`causes` is None for an outcome that needs no attempt."""
    firsts = [a for a in answers if not _marked(a)]
    if len(firsts) > 1:
        key.breach(report, "marks", "two answers claim the outcome", *firsts)
    for attempt in answers:
        report.count("marks", f"{attempt.status} again" if _marked(attempt) else None)
        if not _marked(attempt) and (
            attempt.sent > known_at or (causes is not None and attempt not in causes)
        ):
            key.breach(report, "marks", "unmarked, but not the outcome's cause", attempt)
    for attempt in [] if causes is None else found.unexplained(answers, causes):
        key.breach(report, "marks", "marked, but no other attempt can have done it", attempt)
