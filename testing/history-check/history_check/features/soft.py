"""Soft limits, which count as overage what a hard one would deny."""

from functools import partial

from ..check.report import Report
from .alerts import PERCENTS
from .book import METER, Book
from .budget import Budget
from .stage import CALLS, Stage, minutely

PROMISES = {"soft": "it never denies, and the rest is overage"}
SIZE = 500


def start(stage: Stage) -> None:
    for threads in (1, 3):
        limit = minutely(SIZE) | {"soft": True, "alert_at": PERCENTS}
        who = stage.open(f"soft-{threads}", {METER: limit})
        stage.repeat(partial(stage.work, who, (*CALLS, "record"), excess=5), 0.3, threads)


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("soft"):
        for op in ("charge", "reserve", "record", "commit"):
            for it in book.attempts(op, workspace):
                hard = it.status == "denied" or any(it.answer.get("shortfall", {}).values())
                report.expect("soft", not hard, "a soft limit lacked room", it)
        budget = Budget(book, {"workspace": workspace})
        for read, row in budget.rows:
            budget.judge_reading(report, "soft", read, row)
            due = SIZE, min(SIZE, row["used"] + row.get("overage", 0))
            why = "used should be the work up to the limit"
            report.expect("soft", (row["limit"], row["used"]) == due, why, read)
