"""Judges a history against the promises that README.md lists. Talks to no cluster."""

from collections import defaultdict

from ..history import Attempt, History
from . import answers, budgets, changes, holds, invoices, keys, listings, marks, owners, reads
from .faults import Timeline
from .ledger import Ledgers
from .report import Report


def check(history: History) -> Report:
    report = Report()
    timeline = Timeline(history.faults)
    timeline.judge(report)
    causes = marks.Causes(timeline, report)
    by_workspace: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in sorted(answers.judge(history.attempts, timeline, report), key=lambda a: a.sent):
        by_workspace[attempt.request["workspace"]].append(attempt)
    exports = [attempt for attempt in history.attempts if attempt.op == "export"]
    for export in exports:
        invoices.judge_export(export, report)
    for workspace, attempts in by_workspace.items():
        attempts += [invoices.share(e, workspace) for e in exports if e.status == "ok"]
        decided = keys.judge(attempts, timeline, report)
        for key in decided:
            holds.judge(key, report)
            owners.judge(key, report)
        marks.judge(decided, attempts, causes, report)
        limits = changes.judge(attempts, causes, report)
        if not keys.all_closed(attempts):
            continue  # That is reported, and sums over some of the keys would only mislead.
        ledgers = Ledgers(limits, decided, timeline)
        budgets.judge(ledgers, decided, attempts, report)
        reads.judge(ledgers, decided, attempts, report)
        invoices.judge(ledgers, attempts, report)
        listings.judge(decided, attempts, timeline, report)
    causes.judge()
    return report
