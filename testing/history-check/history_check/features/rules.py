"""Holds a history against the promises of every feature."""

from itertools import pairwise

from ..check.faults import Timeline
from ..check.report import PROMISES, Report
from ..history import History
from . import alerts, book, credits, feed, gate, plans, rates, refunds, soft, subjects, wallet

FEATURES = (subjects, rates, gate, plans, credits, wallet, refunds, soft, alerts, feed)


def check(history: History) -> Report:
    promises = {name: text for it in (book, *FEATURES) for name, text in it.PROMISES.items()}
    # Which other rules a run reaches is a matter of luck, so that is only counted.
    report = Report(promises | {"recovery": PROMISES["recovery"]}, required=["outcomes"])
    Timeline(history.faults).judge(report)
    recorded = book.Book(history, report)
    for feature in FEATURES:
        feature.check(recorded, report)
    listings = (it for it in recorded.attempts("admin/ranges") if not it.request)
    whole = (it.answer for it in listings if it.status == "ok" and not it.answer.get("stale"))
    for before, after in pairwise({it["id"] for it in answer["ranges"]} for answer in whole):
        for _ in before - after:
            report.note("recovery", "ranges merged")
    return report
