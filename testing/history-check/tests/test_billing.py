"""The rules for overage, records, owners, replacements and invoices."""

import unittest

from history_check.check import check

from .billing import Billing, bill, exported, lifetime, rate
from .doctors import Doctor, amend, ask, both, repeated
from .honest import Script, answer, at, tokens, usage


def total(old: int, new: int) -> Doctor:
    return amend(
        "total", usage=rate(100, 330, final=True) + bill(old, deleted=True) + lifetime(new)
    )


def no_limit_during_the_replacement(script: Script) -> None:
    script.calls = {name: script.calls[name] for name in ("bill", "replace")}
    script.add("gap", 10, "check", answer("no_limit"), amounts=tokens(1))


MINUTE = rate(100, 330, final=True)
DOCTORED: list[tuple[str, str, Doctor]] = [
    ("overage", "lost work", amend("read", usage=rate(100, 299) + bill(400))),
    ("overage", "the answer billed", amend("read", usage=rate(100, 300) + bill(100))),
    ("overage", "on a limit with room", amend("read", usage=rate(100, 300) + bill(399, 1))),
    ("overage", "a record left out", amend("read again", usage=rate(100, 320) + bill(400))),
    ("P8", "a roomy limit's last unit", ask("check", amounts=tokens(580))),
    ("P1", "recorded twice", repeated("record r", 7)),
    ("P3", "a record's stamp moves", repeated("record r", 7, replayed=True, decided_at=at(7))),
    ("P6", "no_limit, yet recorded", amend("record r", status="no_limit")),
    ("statuses", "a record denied", amend("record r", status="denied", limit="", resets_at=None)),
    ("settling", "a record released", amend("settle r", status="released")),
    ("record", "part of the work dropped", amend("lookup r", shortfall=tokens(19))),
    ("record", "another answer", repeated("record r", 7, replayed=True, amounts=tokens(1))),
    ("shortfall", "the lookup differs", amend("lookup h", shortfall={})),
    (
        "shortfall",
        "a commit stopped below the tightest limit",
        both(
            amend("commit", amounts=tokens(99), shortfall=tokens(301)),
            amend("lookup h", committed=tokens(99), shortfall=tokens(301)),
        ),
    ),
    ("owner", "two go ahead", amend("rival", status="allowed", decided_at=at(1), replayed=True)),
    ("owner", "the owner turned away", ask("rival", owner="a")),
    ("settling", "turned away after the end", amend("late rival", status="conflict", hold="open")),
    ("mismatch", "a reused key applied", amend("reuse", status="ok", limit=5, version=3)),
    ("mismatch", "a true copy refused", ask("reuse", limit=2000)),
    ("replace", "work on both limits", total(427, 10)),
    ("replace", "work on neither", total(420, 3)),
    ("replace", "a gap", no_limit_during_the_replacement),
    ("replace", "the old limit stays", amend("replaced", usage=rate(100, 330) + bill(427))),
    ("overage", "later work on the old limit", total(430, 0)),
    (
        "periods",
        "an hour of UTC",
        amend("read", usage=rate(100, 300) + bill(400, period_start=at(0), period_end=at(3600))),
    ),
    ("periods", "a reset in UTC", amend("check", resets_at=at(3600))),
    ("windows", "a period skipped", amend("second window", usage=[])),
    ("windows", "a period in two windows", amend("first window", **exported(MINUTE))),
    ("windows", "a row twice", amend("second window", **exported(MINUTE * 2))),
    ("windows", "final periods refused", amend("second window", status="failed")),
    (
        "windows",
        "a period that is not final",
        amend(
            "early", **exported(usage(100, 0, name="rate", period_start=at(60), period_end=at(120)))
        ),
    ),
]


class BillingTest(unittest.TestCase):
    def test_work_that_met_a_replacement_may_be_on_either_limit(self) -> None:
        for old, new in ((427, 3), (420, 10)):
            script = Billing()
            total(old, new)(script)
            report = check(script.history())
            assert not report.broken, report

    def test_each_doctored_history_breaks_its_promise(self) -> None:
        for promise, how, doctor in DOCTORED:
            with self.subTest(f"{promise}: {how}"):
                script = Billing()
                doctor(script)
                report = check(script.history())
                assert promise in report.broken, report

    def test_a_period_before_its_limit_was_made_has_no_row(self) -> None:
        early = rate(0, 0, final=True, period_start=at(-120), period_end=at(-60))
        for rows, broken in (([], set()), (early, {"periods"})):
            script = Billing()
            ask("first window", ended_from=at(-90))(script)
            script.amend("first window", **exported(rows))
            assert set(check(script.history()).broken) == broken

    def test_a_denial_is_judged_beside_the_limits_own_overage(self) -> None:
        for size, broken in ((420, False), (421, True)):
            script = Billing()
            script.calls = {k: a for k, a in script.calls.items() if a.op != "export"}
            del script.calls["total"], script.calls["replaced"]
            granted = answer("granted", amount=size - 100, period_start=at(0))
            script.add("grant", 8.5, "grant", granted, name="rate", key="g", amount=size - 100)
            script.amend("check", limit="rate", resets_at=at(60))
            script.calls["check"].request["amounts"] = tokens(1)
            assert ("P8" in check(script.history()).broken) == broken
