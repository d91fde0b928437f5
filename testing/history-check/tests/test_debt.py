"""Overage is a debt, which freed room repays first."""

import unittest

from history_check.check import check

from .doctors import Doctor, amend, ask, both
from .honest import Script, answer, at, denied, found, tokens, usage


class Debt(Script):
    """Of 100 tokens, 60 are held while 70 are recorded. The hold is then released."""

    def _write(self) -> None:
        self._put("put", 0, 100, 1)
        held = answer("allowed", decided_at=at(1), hold="open", expires_at=at(61))
        self.add("reserve", 1, "reserve", held, key="h", amounts=tokens(60))
        done = answer("committed", amounts=tokens(40), shortfall=tokens(30), decided_at=at(2))
        self.add("record", 2, "record", done, key="r", amounts=tokens(70))
        self.add("in debt", 3, "usage", answer("ok", usage=usage(100, 40, 60, overage=30)))
        self.add("release", 4, "release", answer("released"), key="h")
        self.add("repaid", 5, "usage", answer("ok", usage=usage(100, 70)))
        self.add("check", 6, "check", denied(6), amounts=tokens(31))
        allowed = answer("allowed", decided_at=at(7))
        self.add("charge", 7, "charge", allowed, key="c", amounts=tokens(20))

        released = found("allowed", 60, 1, hold="released", expires_at=at(61))
        self.add("lookup h", 80, "lookup", released, key="h")
        recorded = found("allowed", 70, 2, committed=tokens(40), shortfall=tokens(30))
        self.add("lookup r", 80, "lookup", recorded, key="r")
        self.add("lookup c", 80, "lookup", found("allowed", 20, 7), key="c")
        self.add("total", 81, "usage", answer("ok", usage=usage(100, 90, final=True)), at=at(1))


SPENT_TWICE = both(
    ask("charge", amounts=tokens(31)),
    amend("lookup c", amounts=tokens(31)),
    amend("total", usage=usage(100, 100, overage=1, final=True)),
)
DOCTORED: list[tuple[str, str, Doctor]] = [
    ("debt", "a release repays too little", amend("repaid", usage=usage(100, 69, overage=1))),
    ("debt", "final below its limit", amend("total", usage=usage(100, 89, overage=1, final=True))),
    ("debt", "repaid from an open hold", amend("in debt", usage=usage(100, 41, 59, overage=29))),
    ("debt", "the room is spent twice", SPENT_TWICE),
    ("check", "a check offers what is owed", amend("check", status="allowed")),
    ("P8", "denied what fits beside the debt", ask("check", amounts=tokens(30))),
    ("overage", "the debt is forgiven", amend("repaid", usage=usage(100, 40))),
]


class DebtTest(unittest.TestCase):
    def test_the_honest_history_breaks_nothing(self) -> None:
        report = check(Debt().history())
        assert not report.broken, report

    def test_each_doctored_history_breaks_its_promise(self) -> None:
        for promise, how, doctor in DOCTORED:
            with self.subTest(f"{promise}: {how}"):
                script = Debt()
                doctor(script)
                report = check(script.history())
                assert promise in report.broken, report
