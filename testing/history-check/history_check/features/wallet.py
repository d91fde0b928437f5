"""One caller mixes every kind of credit on a limit. Its calls come in turn, so a model is exact."""

import random
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from math import inf

from ..check.faults import CLOCK_SECONDS
from ..check.report import Report
from ..history import Attempt, Json, instant, seconds
from .book import METER, Book, Call
from .receipts import SOURCES, finals
from .stage import Stage, minutely, new_key

PROMISES = {"wallet": "grants are spent in order, and taken back"}
SIZE, CAP = 200, 150
_CREDIT = ("credit_left", "credit_expired")
_PLAIN, _ROLLOVER, _NEVER = 0.0, 1e18, inf
"""In place of an expiry, these put the other grants in the order in which they are spent."""


def start(stage: Stage) -> None:
    for largest in (2, 5, 15, 30, 60):
        who = stage.open(f"wallet-{largest}", {METER: minutely(SIZE) | {"rollover": CAP}})
        stage.repeat(partial(_step, stage, who, largest, {}), 0.3)


def _step(stage: Stage, who: Json, largest: int, keys: dict[str, str]) -> None:
    """It has one grant of each kind at a time, since the order among equals is not promised."""
    limit, draw = who | {"name": METER}, random.random()
    if draw < 0.45:
        stage.decide("charge", who, random.randint(1, largest))
    elif draw < 0.85:
        stage.caller.send("grants", limit)
    elif (kind := random.choice(("plain", "never", "5", "15", "70"))) in keys:
        stage.follow("take_back", limit | {"key": keys.pop(kind)})
    else:
        grant = limit | {"key": new_key(), "amount": random.randint(20, 150)}
        if kind != "plain":
            expiry = kind if kind == "never" else instant(round(time.time() + int(kind), 3))
            grant["expires_at"] = expiry
        if stage.follow("grant", grant).status == "granted":
            keys[kind] = grant["key"]


@dataclass(frozen=True)
class _Wallet:
    period_end: float
    size_left: int = SIZE
    grants: tuple[tuple[float, str, int], ...] = ()
    """The expiry, the key and what is left, in the order of spending."""
    lapsed: tuple[tuple[str, int], ...] = ()
    """What plain grants had left when their period ended, which can still be taken back."""
    paid: tuple[int, ...] = (0, 0, 0)
    """What the size, the plain grants and credit have paid in this period."""
    receipts: tuple[tuple[float, tuple[int, ...]], ...] = ()
    """For the end of each period, those three and the credit that was left."""
    expired: tuple[tuple[float, str, int], ...] = ()
    """The end of the period in which credit expired, its key and what it had left."""

    def left(self) -> dict[str, int]:
        return {key: left for _, key, left in self.grants if left}

    def plus(self, expiry: float, key: str, amount: int) -> "_Wallet":
        return replace(self, grants=tuple(sorted([*self.grants, (expiry, key, amount)])))

    def without(self, *keys: str) -> "_Wallet":
        return replace(self, grants=tuple(it for it in self.grants if it[1] not in keys))

    def at(self, now: float) -> "_Wallet":
        wallet = self
        while wallet.period_end <= now:
            wallet = wallet._expire(wallet.period_end)
            left = wallet.left()
            balance = min(CAP, left.pop("rollover", 0) + wallet.size_left)
            credits = ((expiry, key) for expiry, key, _ in wallet.grants if expiry != _PLAIN)
            kept = tuple((expiry, key, left[key]) for expiry, key in credits if key in left)
            plain = (
                (key, left.get(key, 0)) for expiry, key, _ in wallet.grants if expiry == _PLAIN
            )
            receipt = wallet.period_end, (*wallet.paid, sum(it[2] for it in kept))
            receipts, lapsed = (*wallet.receipts, receipt), (*wallet.lapsed, *plain)
            wallet = _Wallet(
                wallet.period_end + 60, SIZE, kept, lapsed, (0, 0, 0), receipts, wallet.expired
            )
            wallet = wallet.plus(_ROLLOVER, "rollover", balance)
        return wallet._expire(now)

    def _expire(self, now: float) -> "_Wallet":
        lost = {key: left for expiry, key, left in self.grants if _PLAIN < expiry <= now}
        expired = (*self.expired, *((self.period_end, *it) for it in lost.items()))
        return replace(self.without(*lost), expired=expired)

    def receipt(self, end: float) -> tuple[int, ...]:
        wallet = self.at(end)
        expired = sum(left for told, _, left in wallet.expired if told == end)
        return (*dict(wallet.receipts).get(end, ()), expired)

    def during(self, call: Call) -> set["_Wallet"]:
        """What time may have made of it when the call took effect."""
        if call.outcome.op == "charge" and call.outcome.status == "allowed":
            return {self.at(call.stamp)}
        first, last = call.sent - CLOCK_SECONDS, call.ended + CLOCK_SECONDS
        turns = [*(it[0] for it in self.grants), *range(int(self.period_end), int(last) + 1, 60)]
        return {self.at(now) for now in (first, *turns) if first <= now <= last}

    def after(self, outcome: Attempt) -> Iterator["_Wallet"]:
        """Gives nothing if this wallet cannot have had that answer."""
        request, answer = outcome.request, outcome.answer
        if outcome.op == "grant":
            text = request.get("expires_at")
            expiry = _PLAIN if text is None else _NEVER if text == "never" else seconds(text)
            yield self.plus(expiry, request["key"], request["amount"])
        elif outcome.op == "take_back":
            if answer["amount"] == (dict(self.lapsed) | self.left()).get(request["key"], 0):
                yield from self.without(request["key"])._disown(request["key"])
        elif outcome.op == "grants":
            if {it["key"]: it["left"] for it in answer["grants"] if it["left"]} == self.left():
                yield self
        elif request["amounts"][METER] > self.size_left + sum(self.left().values()):
            if outcome.status == "denied":
                yield self
        elif outcome.status == "allowed":
            yield self._spend(request["amounts"][METER])

    def _disown(self, key: str) -> Iterator["_Wallet"]:
        """Expired credit that is taken back is not told, unless its period is final already."""
        yield replace(self, expired=tuple(it for it in self.expired if it[1] != key))
        if any(it[1] == key and it[0] < self.period_end for it in self.expired):
            yield self

    def _spend(self, amount: int) -> "_Wallet":
        due, grants = max(0, amount - self.size_left), []
        paid = [self.paid[0] + amount - due, *self.paid[1:]]
        for expiry, key, left in self.grants:
            grants.append((expiry, key, max(0, left - due)))
            paid[{_ROLLOVER: 0, _PLAIN: 1}.get(expiry, 2)] += min(left, due)
            due = max(0, due - left)
        size_left = max(0, self.size_left - amount)
        return replace(self, size_left=size_left, grants=tuple(grants), paid=tuple(paid))


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("wallet"):
        puts = book.attempts("put", workspace)
        anchor = seconds(puts[0].request["anchor"])
        born = range(int(puts[0].sent - CLOCK_SECONDS), int(puts[-1].ended + CLOCK_SECONDS) + 1)
        wallets = {_Wallet(second + 60 - (second - anchor) % 60) for second in born}
        calls = [it for op in ("charge", "grant", "take_back") for it in book.calls(op, workspace)]
        calls += [
            Call(it.sent, it) for it in book.attempts("grants", workspace) if it.status == "ok"
        ]
        for call in sorted(calls, key=lambda it: it.sent):
            before = {it for wallet in wallets for it in wallet.during(call)}
            wallets = {it for wallet in before for it in wallet.after(call.outcome)}
            report.count("wallet", call.outcome.status)
            if not wallets:
                report.breach("wallet", f"the answer fits none of {before}", [call.outcome])
                break
        for row in finals(book, workspace) if wallets else ():
            due = {it.receipt(seconds(row["period_end"])) for it in wallets}
            plain = {"from_size": row["used"]}
            shown = tuple((plain | row).get(it, 0) for it in (*SOURCES, *_CREDIT))
            report.count("paid", "by the model")
            report.expect("paid", shown in due, f"{workspace} should show one of {due}: {row}")
