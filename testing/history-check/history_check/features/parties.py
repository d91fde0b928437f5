"""Thresholds on limits for each subject and member."""

import random
from collections import Counter, defaultdict

from ..check.report import Report
from ..history import Attempt, seconds
from .alerts import body_of
from .book import Book
from .stage import Stage, minutely

PROMISES = {"party_alerts": "each crossing is told, once and truly"}
SIZES = {"subject": 200, "member": 110}
PERCENTS = [20, 50, 90, 100]
_MEMBERS = [{"subject": it, "member": name} for it in "abcdefgh" for name in ("one", "two")]
_Alert = tuple[str, str, str | None, float, int]
"""The workspace, the subject, any member, the start of the period and the percent."""


def start(stage: Stage) -> None:
    limits = {it: minutely(size) | {"per": it, "alert_at": PERCENTS} for it, size in SIZES.items()}
    who = stage.open("parties-1", limits)
    stage.repeat(lambda: stage.work(who | random.choice(_MEMBERS)), 0.15, threads=4)


def _due(book: Book) -> set[_Alert]:
    due: set[_Alert] = set()
    for workspace in book.workspaces("parties"):
        for level, put in {
            it.request["name"]: it for it in book.attempts("put", workspace)
        }.items():
            anchor = seconds(put.request["anchor"])
            billed: Counter[tuple[str, str | None, float]] = Counter()
            for work in book.works[workspace]:
                member = work.request["member"] if level == "member" else None
                start = anchor + (work.stamp - anchor) // 60 * 60
                billed[work.request["subject"], member, start] += work.billed
            for counter, amount in billed.items():
                crossed = (it for it in PERCENTS if 100 * amount >= it * SIZES[level])
                due.update((workspace, *counter, percent) for percent in crossed)
    return due


def _told(deliveries: list[Attempt]) -> dict[_Alert, list[Attempt]]:
    told = defaultdict(list)
    for it in deliveries:
        if "subject" in (data := body_of(it)["data"]):
            party = data["workspace"], data["subject"], data.get("member")
            told[*party, seconds(data["usage"]["period_start"]), data["percent"]].append(it)
    return told


def undelivered(book: Book, deliveries: list[Attempt]) -> set[_Alert]:
    return _due(book) - _told([it for it in deliveries if it.status == "ok"]).keys()


def check(book: Book, report: Report) -> None:
    due = _due(book)
    for alert in undelivered(book, book.attempts("alert")):
        report.breach("party_alerts", f"{alert} was never delivered")
    for alert, tries in _told(book.attempts("alert")).items():
        report.count("party_alerts", "members" if alert[2] else "subjects")
        rows = [body_of(it)["data"]["usage"] for it in tries]
        true = alert in due and all(100 * it["used"] >= alert[4] * it["limit"] for it in rows)
        report.expect("party_alerts", true, "that had not happened", *tries)
        once = len({it.request["id"] for it in tries}) == 1
        report.expect("party_alerts", once, "it came under several ids", *tries)
