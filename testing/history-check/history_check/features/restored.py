"""A cluster that is restored from the running backup must say what the first one last said."""

from ..check.report import Report
from ..history import Json, instant
from .book import Book
from .stage import Stage

PROMISES = {"restored": "the running backup has every bill and key"}


def start(stage: Stage) -> None:
    """The other features are its load."""


def questions(book: Book, began: float, ended: float) -> tuple[list[tuple[str, Json]], list[Json]]:
    """Final periods and keys, since time changes neither."""
    window = {"ended_from": instant(int(began)), "ended_before": instant(int(ended))}
    reads = [("usage", {"workspace": workspace} | window) for workspace in book.works]
    keys = [
        {"workspace": workspace, "key": work.outcome.answer["key"]}
        for workspace, works in book.works.items()
        for work in works
    ]
    return reads, keys


def _lasting(answer: Json) -> Json:
    """A final row's `next_limit` tells of a period that may still change."""
    return answer | {"usage": [row | {"next_limit": None} for row in answer.get("usage", ())]}


def check(book: Book, report: Report) -> None:
    for it in book.attempts("restored"):
        before, after = it.request["said"], it.answer["said"]
        report.expect("restored", it.status == "ok", f"the restore said {it.answer['restore']}")
        for question, answer in before.items() if it.status == "ok" else ():
            report.count("restored", question.split()[0])
            why = f"{question} was {answer}, and is {after.get(question)}"
            report.expect("restored", _lasting(after.get(question, {})) == _lasting(answer), why)
