"""What final rows say has paid, where callers race. The wallet's model judges them exactly."""

from ..check.report import Report
from ..history import Json, seconds
from . import credits
from .book import METER, Book
from .stage import Stage

PROMISES = {"paid": "a final row says what paid, and no more came"}
SOURCES = ("from_size", "from_grants", "from_credit")


def start(stage: Stage) -> None:
    """Those with credit are its load."""


def finals(book: Book, workspace: str) -> list[Json]:
    rows = (row for _, row in book.rows({"workspace": workspace}, METER) if row["final"])
    return sorted(
        {row["period_end"]: row for row in rows}.values(), key=lambda it: it["period_end"]
    )


def check(book: Book, report: Report) -> None:
    for workspace in book.works:
        last = {row["period_end"]: row for row in finals(book, workspace)}
        for read, row in book.rows({"workspace": workspace}, METER):
            if row["final"] and "from_size" in (final := last[row["period_end"]]):
                same = all(row.get(it) == final[it] for it in (*SOURCES, "credit_left"))
                report.expect("paid", same, f"it later became {final}", read)
        for row in (it for it in last.values() if "from_size" in it):
            report.count("paid", workspace.partition("-")[0])
            whole = sum(row[it] for it in SOURCES) == row["used"] - row.get("refunded", 0)
            report.expect("paid", whole, f"the sources do not add up in {workspace}: {row}")
    for workspace in book.workspaces("credit"):
        grants, spent = [it.outcome for it in book.calls("grant", workspace)], 0
        for row in finals(book, workspace):
            end = seconds(row["period_end"])
            granted = (it for it in grants if seconds(it.answer["period_start"]) < end)
            spent += (from_credit := row.get("from_credit", 0))
            left = sum(it.request["amount"] for it in granted) - spent
            right = (from_credit, row.get("credit_left", 0)) == (
                max(0, row["used"] - credits.SIZE),
                left,
            )
            report.expect("paid", right, f"{workspace} should have {left} left: {row}")
