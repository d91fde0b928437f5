"""The gate, with the proxy's request ids and with keys of its own."""

import random

from ..check.report import Report
from .book import METER, Book
from .budget import Budget, fixed
from .stage import Stage, minutely

PROMISES = {"gate": "what passes is billed once, and no refusal is"}
SIZE = 1500


def start(stage: Stage) -> None:
    keyed = stage.open("gate-1", {METER: minutely(SIZE)})
    stage.repeat(lambda: stage.work(keyed | {"subject": random.choice("abcd")}, ["gate"]), 0.2, 2)
    keyless = stage.open("keyless-1", {METER: {"limit": 10**9, "period": "lifetime"}})
    request = keyless | {"amounts": {METER: 1}}
    stage.repeat(lambda: stage.caller.send("gate", request, random.choice((0.003, 5, 5))), 0.2, 2)


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("gate"):
        Budget(book, {"workspace": workspace}).judge(report, "gate", fixed(SIZE))
    for workspace in book.workspaces("keyless"):
        calls = book.attempts("gate", workspace)
        passed = sum(it.status == "allowed" for it in calls)
        in_doubt = sum(it.in_doubt for it in calls)
        for read, row in book.rows({"workspace": workspace}, METER):
            if read.closing:
                unserved = row["used"] - row.get("refunded", 0) - passed
                report.count("gate", f"with {unserved} of {in_doubt} in doubt left billed")
                right = unserved >= 0 and row["used"] <= passed + in_doubt
                report.expect("gate", right, f"{passed} passed, and {in_doubt} may have", read)
