"""Small histories, told one call after another."""

import unittest
from collections.abc import Callable
from typing import Any

from history_check.features.rules import check
from history_check.history import Attempt, History, Json, instant

START = 1_800_000_000
"""A minute begins here."""


def at(second: float) -> str:
    return instant(START + second)


def row(limit: int, used: int, minute: int = 0, **fields: Any) -> Json:
    period = {"period_start": at(60 * minute), "period_end": at(60 * minute + 60)}
    counts = {"name": "tokens", "limit": limit, "used": used, "held": 0, "final": False}
    return {**counts, **period, **fields}


class Story:
    def __init__(self, workspace: str) -> None:
        self.history = History()
        self.workspace = workspace
        self.now = 5.0

    def call(self, op: str, request: Json, status: str = "ok", **answer: Any) -> Attempt:
        if op.partition("/")[0] not in ("feed", "alert", "admin", "plan"):
            request = {"workspace": self.workspace} | request
        sent = START + self.now
        self.history.attempts.append(
            Attempt(op, request, sent, sent + 0.1, {"status": status} | answer)
        )
        self.now += 0.25
        return self.history.attempts[-1]

    def decide(self, op: str, amount: int, status: str = "allowed", **fields: Any) -> Attempt:
        request = {"key": f"k{self.now}", "amounts": {"tokens": amount}, **fields}
        stamps = {"decided_at": at(self.now), "expires_at": at(self.now + 600)}
        return self.call(op, request, status, key=request["key"], **stamps)

    def charge(
        self, amount: int, status: str = "allowed", by: str = "tokens", **fields: Any
    ) -> Attempt:
        attempt = self.decide("charge", amount, status, **fields)
        if status == "denied":
            attempt.answer["limit"] = by
        return attempt

    def grant(self, key: str, amount: int, **fields: Any) -> None:
        self.call("grant", {"key": key, "amount": amount, **fields}, "granted", period_start=at(0))

    def read(self, *rows: Json) -> Attempt:
        return self.call("usage", {}, usage=list(rows))


class StoryTest(unittest.TestCase):
    def assert_catches(self, promise: str, tell: Callable[..., Story], *lies: Json) -> None:
        """The story must pass as it is, and break the promise with each lie."""
        assert not check(tell().history).broken
        for lie in lies:
            with self.subTest(lie):
                assert promise in check(tell(**lie).history).broken
