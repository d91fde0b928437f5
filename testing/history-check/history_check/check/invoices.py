"""What a bill is made from: the periods that ended in a window, and all periods together."""

from dataclasses import replace

from ..history import Attempt, seconds
from .keys import Span
from .ledger import Ledger, Ledgers
from .periods import FOREVER
from .reads import FINAL_SECONDS
from .report import Report


def judge_export(export: Attempt, report: Report) -> None:
    report.count("windows", f"exports {export.status}")
    if export.status == "ok":
        final = all(row["final"] for row in export.answer["usage"])
        report.expect("windows", final, "exported a period that is not final", export)
    else:
        recent = export.sent < seconds(export.request["ended_before"]) + FINAL_SECONDS
        report.expect("windows", recent, "final periods were not exported", export)


def share(export: Attempt, workspace: str) -> Attempt:
    """One workspace's part of an export, as the usage read that it stands for."""
    rows = [row for row in export.answer["usage"] if row["workspace"] == workspace]
    request = export.request | {"workspace": workspace, "include_deleted": "true"}
    return replace(export, op="usage", request=request, answer={"status": "ok", "usage": rows})


def judge(ledgers: Ledgers, attempts: list[Attempt], report: Report) -> None:
    reads = [a for a in attempts if a.op == "usage" and a.answered]
    for read in reads:
        if "ended_from" in read.request:
            _judge_window(ledgers, read, report)
    _judge_replaced(ledgers, [read for read in reads if read.closing], report)


def _judge_window(ledgers: Ledgers, read: Attempt, report: Report) -> None:
    first, last = seconds(read.request["ended_from"]), seconds(read.request["ended_before"])
    shown = [ledger for row in read.answer["usage"] if (ledger := ledgers.of(row))]
    report.expect("windows", len(set(shown)) == len(shown), "a period is repeated", read)
    inside = all(first <= ledger.end < last for ledger in shown)
    report.expect("windows", inside, "a period ended outside the window", read)
    for limit in ledgers.limits:
        live = limit.states(Span(read.sent, read.ended)) == {"put"}
        ledger = ledgers.at(limit, first - 0.001)
        while ledger.end < last:
            present = not limit.may_be_absent(ledger.start, ledger.end)
            if (live and present) or ledger.least_work(read.sent):
                report.count("windows", None if live else "of a replaced limit")
                report.expect("windows", ledger in shown, f"{limit.name} skips a period", read)
            ledger = ledgers.at(limit, ledger.end)


def _judge_replaced(ledgers: Ledgers, closing: list[Attempt], report: Report) -> None:
    """Work that met a replacement may be on either limit, but must be on exactly one."""
    last: dict[Ledger | None, int] = {
        ledgers.of(row): row["used"] + row["overage"]
        for read in closing
        for row in read.answer["usage"]
    }
    for name in ledgers.replaced if closing else ():
        own = [ledger for ledger in ledgers.all() if ledger.limit.name == name]
        work = {key: amount for ledger in own for key, amount in ledger.work_by_key().items()}
        doubtful = sum(work.values()) - sum(ledger.least_work(FOREVER) for ledger in own)
        report.count("replace", "totals with work that met a replacement" if doubtful else None)
        billed, done = sum(last.get(ledger, 0) for ledger in own), sum(work.values())
        report.expect("replace", billed == done, f"{name} bills {billed} for work of {done}")
