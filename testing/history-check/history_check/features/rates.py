"""Sliding and concurrent limits, of a workspace and of each subject."""

import random
from collections.abc import Iterator
from functools import partial

from ..check.faults import CLOCK_SECONDS
from ..check.report import Report
from ..history import Json
from .book import METER, Book, Work
from .stage import CALLS, Stage

PROMISES = {
    "sliding": "no span admits more than the limit",
    "concurrent": "no more is held at once than the limit",
}
WINDOW_SECONDS = 3
SIZES = {"sliding": (90, 35), "concurrent": (18, 11)}
"""Of the workspace, and of each subject."""
_SUBJECTS = ("ann", "bob", "cy", "di")


def start(stage: Stage) -> None:
    def work(who: Json, calls: tuple[str, ...]) -> None:
        stage.work(who | {"subject": random.choice(_SUBJECTS)}, calls)

    kinds: list[tuple[str, Json, tuple[str, ...]]] = [
        ("sliding", {"period": "second", "every": WINDOW_SECONDS, "sliding": True}, CALLS),
        ("concurrent", {"period": "concurrent"}, ("reserve",)),
    ]
    for kind, limit, calls in kinds:
        whole, each = (limit | {"limit": size} for size in SIZES[kind])
        who = stage.open(f"{kind}-1", {METER: whole, "each": each | {"per": "subject"}})
        stage.repeat(partial(work, who, calls), 0.25, threads=5)


def check(book: Book, report: Report) -> None:
    for kind, taken in (("sliding", _in_window), ("concurrent", _held)):
        for name, size, works in _counters(book, kind):
            allowed = [it for it in works if it.allowed]
            for work in works:
                if work.allowed or work.outcome.answer.get("limit") == name:
                    beside = sum(taken(it, work) for it in allowed if it is not work)
                    fits = beside + work.amount <= size
                    report.count(kind, work.outcome.status)
                    why = f"{work.outcome.status} with {beside} of {size} taken on {name}"
                    report.expect(kind, fits == work.allowed, why, work.outcome)


def _counters(book: Book, kind: str) -> Iterator[tuple[str, int, list[Work]]]:
    for workspace in book.workspaces(kind):
        works = book.works[workspace]
        yield METER, SIZES[kind][0], works
        for subject in _SUBJECTS:
            yield "each", SIZES[kind][1], [it for it in works if it.request["subject"] == subject]


def _held(other: Work, work: Work) -> int:
    """What `other` held when `work` was decided, with every doubt in favour of the decision."""
    return (other.least if work.allowed else other.most)(work.sent, work.ended, lasting=False)


def _in_window(other: Work, work: Work) -> int:
    """The same for a window."""
    if not work.allowed:
        gone = other.settled + 1.1 * WINDOW_SECONDS + CLOCK_SECONDS < work.sent
        return 0 if gone else other.most(work.sent, work.ended)
    # A hold may have given room back to work that has an earlier stamp but was admitted later.
    ordered = other.ended < work.sent or work.billed == work.amount
    within = 0 <= round(work.stamp - other.stamp, 3) < WINDOW_SECONDS
    return max(_held(other, work), other.billed if ordered and within else 0)
