"""Doctored histories of the shipped clients."""

import unittest
from collections.abc import Callable

from history_check.backups.jobs import stand_in
from history_check.clients.rules import check
from history_check.history import Attempt, Json

from .features.story import START, Story, at

Lie = Callable[[dict[str, Attempt]], object]


def _tell(lie: Lie = lambda _: None) -> set[str]:
    """A limit of 10 meets one key of each fate. Returns the promises that the lie breaks."""
    story, calls = Story("w"), dict[str, Attempt]()

    def call(name: str, op: str, request: Json, status: str, **answer: object) -> None:
        calls[name] = story.call(op, request, status, **answer)

    def found(key: str, decision: str, billed: Json, workspace: str = "w", **more: object) -> Json:
        name = {"workspace": workspace, "key": key, "status": "found", "decided_at": at(6)}
        return name | {"decision": decision, "billed": billed} | more

    def tokens(amount: int) -> Json:
        return {"amounts": {"tokens": amount}}

    call("put", "put", {"name": "tokens", "key": "put", "limit": 10}, "ok")
    call("refused", "charge", {"key": "a"} | tokens(4), "busy")
    call("charge", "charge", {"key": "a"} | tokens(4), "allowed", decided_at=at(6))
    call("resend", "charge", calls["charge"].request, "allowed", decided_at=at(6), replayed=True)
    reserve, held = {"key": "b"} | tokens(5), {"decided_at": at(6), "replayed": True}
    call("late", "reserve", reserve, "unknown")
    call("extend", "extend", {"key": "b"}, "extended", expires_at=at(20))
    call("open", "reserve", reserve, "allowed", hold="open", expires_at=at(20), **held)
    call("denial", "charge", {"key": "c"} | tokens(2), "denied", decided_at=at(6))
    call("commit", "commit", {"key": "b"} | tokens(3), "committed")
    call("ended", "reserve", reserve, "allowed", hold="committed", expires_at=at(20), **held)
    call("given up", "charge", {"key": "d"} | tokens(1), "busy")
    call("finish", "charge", {"key": "d", "finish_only": True} | tokens(1), "voided")
    call("read", "usage", {}, "ok", usage=[{"name": "tokens", "limit": 10, "used": 7, "held": 0}])
    call("flood", "flood", {"key": "f"}, "ok", outcomes="arb")
    scope = {"workspace": "s", "price": 1_500_000}
    call("scope", "scope", scope, "ok", key="e", done=3, unchecked=True)
    call("closed", "scope", scope | {"workspace": "closed"}, "busy", done=0)
    call("close", "close", {}, "ok", exit=0, unsettled=[])
    story.history.attempts.append(Attempt("outage", {}, START, START + 60, {}))
    answers = [
        found("a", "allowed", {"tokens": 4}),
        found("b", "allowed", {"tokens": 3}, hold="committed", expires_at=at(20)),
        found("c", "denied", {}),
        found("d", "voided", {}),
        found("f/0", "allowed", {"calls": 1}),
        found(stand_in(("s", "e"))[1], "allowed", {"tokens": 3, "money": 5}, "s"),
    ]
    call("lookups", "batch", {}, "ok", answers=answers)
    for workspace, used in (("w", (7, 2, 0)), ("s", (3, 0, 5)), ("closed", (0, 0, 0))):
        amounts = zip(("tokens", "calls", "money"), used, strict=True)
        rows = [{"name": name, "limit": 10, "used": n, "held": 0} for name, n in amounts]
        if workspace != "w":
            rows = [it | {"used": 0, "overage": it["used"]} for it in rows]
        call(workspace + " usage", "usage", {"workspace": workspace}, "ok", usage=rows)
        calls[workspace + " usage"].closing = calls["lookups"].closing = True
    lie(calls)
    return set(check(story.history).broken)


def _answer(name: str, **fields: object) -> Lie:
    return lambda calls: calls[name].answer.update(fields)


def _lookup(index: int, **fields: object) -> Lie:
    return lambda calls: calls["lookups"].answer["answers"][index].update(fields)


def _row(name: str, index: int, **fields: object) -> Lie:
    return lambda calls: calls[name].answer["usage"][index].update(fields)


_LIES: dict[str, list[Lie]] = {
    "P1": [
        _answer("resend", replayed=False),
        _row("w usage", 0, used=8),
        _lookup(0, billed={"tokens": 8}),
    ],
    "P2": [_lookup(0, decision=None), _row("w usage", 0, used=6), _lookup(1, hold="expired")],
    "P3": [_answer("resend", decided_at=at(7)), _answer("resend", status="denied")],
    "P4": [_lookup(3, decision="allowed")],
    "P5": [lambda calls: calls["put"].request.update(limit=8), _row("read", 0, held=4)],
    "P6": [_lookup(3, decision="allowed"), _answer("commit", status="busy")],
    "P7": [_row("read", 0, used=4), _row("read", 0, used=8)],
    "P8": [lambda calls: calls["put"].request.update(limit=11)],
    "statuses": [_answer("given up", status="mismatch"), _answer("late", status="hung")],
    "current": [_answer("ended", hold="open"), _answer("open", expires_at=at(10))],
    "recovery": [_lookup(2, status="busy")],
    "hot": [_row("w usage", 1, used=3), _answer("flood", outcomes="bra")],
    "scopes": [_answer("scope", done=4), _row("s usage", 0, overage=6), _answer("close", exit=1)],
    "prices": [_lookup(5, billed={"tokens": 3, "money": 4})],
    "cap": [_answer("scope", done=201)],
    "closed": [_answer("closed", done=1, unchecked=True)],
}


class ClientsTest(unittest.TestCase):
    def test_the_honest_story_passes(self) -> None:
        assert not _tell()

    def test_each_lie_is_caught(self) -> None:
        for promise, lies in _LIES.items():
            for index, lie in enumerate(lies):
                with self.subTest(promise=promise, lie=index):
                    assert promise in _tell(lie)
