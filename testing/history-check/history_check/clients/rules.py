"""Holds a history of the shipped clients against the promises."""

from collections import Counter, defaultdict

from ..backups.jobs import Name, name_of
from ..check.faults import Timeline
from ..check.report import PROMISES, Report
from ..features.rules import note_merges
from ..history import Attempt, History
from . import budgets, floods, keys, scopes
from .closing import Closing

_PROMISES = {name: PROMISES[name] for name in [*(f"P{n}" for n in range(1, 9)), "recovery"]}
_PROMISES |= keys.PROMISES | floods.PROMISES | scopes.PROMISES


def check(history: History) -> Report:
    report = Report(_PROMISES, required=[it for it in _PROMISES if it != "recovery"])
    Timeline(history.faults).judge(report)
    attempts = sorted(history.attempts, key=lambda it: it.sent)
    closing = Closing(attempts)
    tries: dict[Name, list[Attempt]] = defaultdict(list)
    others: dict[str | None, list[Attempt]] = defaultdict(list)
    for it in attempts:
        if it.op in keys.OPS:
            tries[name_of(it.request)].append(it)
        else:
            others[it.request.get("workspace")].append(it)
    workspaces: dict[str, list[keys.Key]] = defaultdict(list)
    for name, own in tries.items():
        report.expect("recovery", name in closing.lookups, "it has no closing answer", *own)
        if name in closing.lookups:
            workspaces[name[0]].append(key := keys.Key(own, closing.lookups[name]))
            key.judge(report)
    for workspace, own_keys in workspaces.items():
        budgets.judge(report, own_keys, others[workspace])
        _check_totals(report, closing, workspace, own_keys)
    floods.check(attempts, closing, report)
    scopes.check(attempts, closing, report)
    note_merges(attempts, report)
    return report


def _check_totals(report: Report, closing: Closing, workspace: str, own: list[keys.Key]) -> None:
    billed: Counter[str | None] = Counter()
    for key in own:
        for level in {None, key.request.get("subject")}:
            billed[level] += key.billed
    for subject, due in billed.items():
        taken = closing.taken(workspace, "each", subject) if subject else closing.taken(workspace)
        why = f"{workspace} {subject or ''} has taken {taken}, and its keys were billed {due}"
        report.expect("P1" if (taken or 0) > due else "P2", taken == due, why)
