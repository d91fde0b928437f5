"""Holds a history against the promises of every feature."""

from itertools import pairwise

from ..check.faults import Timeline
from ..check.report import PROMISES, Report
from ..history import Attempt, History
from . import (
    alerts,
    balances,
    book,
    credits,
    feed,
    gate,
    parties,
    plans,
    rates,
    receipts,
    refunds,
    restored,
    soft,
    subjects,
    wallet,
)

FEATURES = (
    *(subjects, rates, gate, plans, credits, wallet, receipts, refunds, soft),
    *(alerts, balances, parties, feed, restored),
)


def check(history: History) -> Report:
    promises = {name: text for it in (book, *FEATURES) for name, text in it.PROMISES.items()}
    # Which other rules a run reaches is a matter of luck, so that is only counted.
    report = Report(promises | {"recovery": PROMISES["recovery"]}, required=["outcomes"])
    Timeline(history.faults).judge(report)
    recorded = book.Book(history, report)
    for feature in FEATURES:
        feature.check(recorded, report)
    note_merges(recorded.attempts("admin/ranges"), report)
    return report


def note_merges(attempts: list[Attempt], report: Report) -> None:
    listings = (it for it in attempts if it.op == "admin/ranges" and not it.request)
    whole = (it.answer for it in listings if it.status == "ok" and not it.answer.get("stale"))
    for before, after in pairwise({it["id"] for it in answer["ranges"]} for answer in whole):
        for _ in before - after:
            report.note("recovery", "ranges merged")
