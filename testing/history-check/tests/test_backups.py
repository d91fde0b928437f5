"""An honest restore passes, and one wrong answer breaks the rule that it should."""

import unittest
from collections.abc import Callable
from copy import deepcopy
from dataclasses import dataclass, field

from history_check.backups.jobs import stand_in
from history_check.backups.rules import PROMISES, check
from history_check.history import Attempt, History, Json, instant

FIRST, SECOND = 600, 660
"""Two minutes. The backup begins between the keys `early` and `held`, and the key `late`."""
BACKUP = 630


def tokens(amount: int) -> Json:
    return {"amounts": {"tokens": amount}}


def key(name: str) -> Json:
    return {"workspace": "w", "key": name}


def allowed(amount: int, time: float) -> Json:
    return {"status": "allowed", "decided_at": instant(time)} | tokens(amount)


def found(amount: int, time: float) -> Json:
    return allowed(amount, time) | {"status": "found", "decision": "allowed"}


def row(start: int, used: int, held: int = 0) -> Json:
    period = {"period_start": instant(start), "period_end": instant(start + 60)}
    return {"name": "m", "limit": 100, "used": used, "held": held, "overage": 0} | period


OPENINGS = {"early": ("charge", 10, 610), "held": ("reserve", 20, 620), "late": ("charge", 5, 670)}
COMMITTED = {"hold": "committed", "committed": {"tokens": 15}}


@dataclass
class Restored:
    """What the restored cluster says, without work unless it is changed."""

    restore: Json = field(default_factory=lambda: {"kind": "plain", "work": None})
    outcome: Json = field(default_factory=lambda: {"status": "ok"})
    backup: Json = field(default_factory=lambda: {"status": "ok", "open_to_others": []})
    keys: dict[str, Json] = field(
        default_factory=lambda: {"early": found(10, 610), "held": found(20, 620) | {"hold": "open"}}
    )
    rows: list[Json] = field(default_factory=lambda: [row(FIRST, 10, 20), row(SECOND, 0)])
    resent: dict[str, Json] = field(default_factory=dict)
    charged_by_resends: int = 0

    def with_work(self) -> "Restored":
        self.restore["work"] = "jsonl"
        self.keys["held"] |= COMMITTED
        self.keys["late"] = found(5, 670)
        self.rows = [row(FIRST, 25), row(SECOND, 5)]
        return self

    def salvaged(self, named: bool = False) -> "Restored":
        self.restore["kind"] = "salvage"
        self.outcome["unsure_usage"] = [{"workspace": "w"} | row(SECOND, 0)] if named else []
        return self

    def broken(self) -> set[str]:
        put = {"workspace": "w", "name": "m", "period": "minute", "limit": 100}
        attempts = [Attempt("put", put, FIRST, FIRST, {"status": "ok"})]
        resends, answers = [], []
        for name, (op, amount, time) in OPENINGS.items():
            request, answer = key(name) | tokens(amount), allowed(amount, time)
            attempts.append(Attempt(op, request, time, time, answer))
            resends.append({"op": op} | request)
            honest = answer | {"replayed": True} if name in self.keys else {"status": "too_old"}
            answers.append(self.resent.get(name, honest))
        commit = {"status": "committed"} | tokens(15)
        after = deepcopy(self.rows)
        after[0]["used"] += self.charged_by_resends
        attempts += [
            Attempt("commit", key("held") | tokens(15), 665, 665, commit),
            Attempt("backup", {"quiet": True}, BACKUP, BACKUP + 1, self.backup),
            Attempt("restore", self.restore | {"began": BACKUP}, 700, 701, self.outcome),
            *self._reads(self.rows, closing=False),
            Attempt("batch", {"requests": resends}, 703, 703, {"answers": answers}, closing=True),
            *self._reads(after, closing=True),
        ]
        return set(check(History(attempts)).broken)

    def _reads(self, rows: list[Json], closing: bool) -> list[Attempt]:
        names = [*OPENINGS, stand_in(("w", "held"))[1]]
        lookups = {"requests": [{"op": "lookup"} | key(name) for name in names]}
        answers = {"answers": [self.keys.get(name, {"status": "not_found"}) for name in names]}
        return [
            Attempt("batch", lookups, 702, 702, answers, closing=closing),
            Attempt("usage", {"workspace": "w"}, 702, 702, {"usage": rows}, closing=closing),
        ]


def lose_early_key(it: Restored) -> None:
    del it.keys["early"]
    it.rows[0]["used"] = 0


def skip_open_hold(it: Restored) -> None:
    it.with_work().keys["held"] = found(20, 620) | {"hold": "expired"}
    it.rows[0]["used"] = 10


def bill_in_next_period(it: Restored) -> None:
    it.with_work().keys["late"] = found(5, 610)
    it.rows = [row(FIRST, 30), row(SECOND, 0)]


def bill_hold_and_record(it: Restored) -> None:
    it.with_work().keys[stand_in(("w", "held"))[1]] = found(15, 620)
    it.rows[0]["used"] = 40


def invent_amount(it: Restored) -> None:
    it.keys["late"] = found(6, 670)
    it.rows[1]["used"] = 6


DOCTORED: list[tuple[str, Callable[[Restored], object]]] = [
    ("runs", lambda it: it.backup.update(status="failed")),
    ("runs", lambda it: it.outcome.update(status="failed")),
    ("private", lambda it: it.backup.update(open_to_others=["backup"])),
    ("kept", lose_early_key),
    ("true", invent_amount),
    ("usage", lambda it: it.rows[1].update(used=5)),
    ("usage", lambda it: it.rows[0].update(held=0)),
    ("usage", lambda it: it.rows.pop(0)),
    ("work", skip_open_hold),
    ("work", bill_in_next_period),
    ("work", bill_hold_and_record),
    ("salvage", lambda it: it.with_work().salvaged(named=True).rows[1].update(used=10)),
    ("salvage", lambda it: it.with_work().salvaged().rows[1].update(used=0)),
    ("limits", lambda it: it.rows[0].update(limit=29)),
    ("limits", lambda it: it.rows[0].update(limit=101)),
    ("limits", lambda it: it.rows[0].update(used=5, overage=5)),
    ("resends", lambda it: it.resent.update(early=allowed(10, 610))),
    ("resends", lambda it: it.resent.update(late=allowed(5, 703))),
    ("resends", lambda it: setattr(it, "charged_by_resends", 10)),
]


class BackupRulesTest(unittest.TestCase):
    def test_honest_restores_pass(self) -> None:
        for honest in (Restored(), Restored().with_work(), Restored().with_work().salvaged()):
            assert honest.broken() == set()

    def test_work_on_an_expired_hold_may_be_a_record(self) -> None:
        restored = Restored().with_work()
        restored.keys["held"] = found(20, 620) | {"hold": "expired"}
        restored.keys[stand_in(("w", "held"))[1]] = found(15, 620)
        assert restored.broken() == set()

    def test_a_salvage_may_lack_usage_only_where_it_says_so(self) -> None:
        for named, broken in ((True, set()), (False, {"salvage"})):
            restored = Restored().salvaged(named)
            restored.keys["late"] = found(5, 670)
            assert restored.broken() == broken

    def test_each_doctored_restore_breaks_its_rule(self) -> None:
        assert {promise for promise, _ in DOCTORED} == set(PROMISES)
        for number, (promise, doctor) in enumerate(DOCTORED):
            with self.subTest(number=number):
                restored = Restored()
                doctor(restored)
                assert promise in restored.broken()
