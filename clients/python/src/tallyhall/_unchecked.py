"""Who may work unchecked while the cluster is away, and how much."""

import inspect
import math
import os
import threading
import time
from collections import Counter, OrderedDict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from tallyhall._answers import Amounts, Answer, check_amounts
from tallyhall._call import Call

_MAX_CUSTOMERS = _MAX_SCOPES = 100_000
_MIN_CLOSED_SECONDS = 60.0
# Stands for a denial that named no meter, which any allowed call ends.
_ANY_METER = ""


@dataclass(frozen=True)
class Unchecked:
    """Lets the scopes that have `unchecked_after` run while no decision comes.

    `at_most` caps the work in this process that no limit has checked and that is not billed yet.
    `spool` keeps their bills: a folder, or a quick function that takes each for `Client.settle`.
    """

    at_most: Amounts
    spool: str | os.PathLike[str] | Callable[[str], object]

    def __post_init__(self) -> None:
        check_amounts("at_most", self.at_most)
        if not self.at_most:
            raise ValueError("at_most must name a meter")
        if not callable(self.spool) and not (
            isinstance(self.spool, str | os.PathLike) and self.spool
        ):
            raise ValueError(f"spool must be a folder or a function, not {self.spool!r}")
        if inspect.iscoroutinefunction(self.spool):
            raise ValueError("spool cannot be async, since the client calls it on its own thread")


class Allowance:
    """The shares of the cap that scopes have taken, by their keys."""

    def __init__(self, at_most: Amounts) -> None:
        self.at_most = dict(at_most)
        self._shares: dict[str, Counter[str]] = {}
        self._taken: Counter[str] = Counter()
        # Reentrant, since the garbage collector can end a generator's scope on any thread.
        self._lock = threading.RLock()

    def take(self, key: str, more: Amounts) -> bool:
        with self._lock:
            asked = [meter for meter in self.at_most if more.get(meter)]
            fits = all(self._taken[meter] + more[meter] <= self.at_most[meter] for meter in asked)
            if fits := fits and (key in self._shares or len(self._shares) < _MAX_SCOPES):
                self.resize(key, self._shares.get(key, Counter()) + Counter(more))
            return fits

    def resize(self, key: str, share: Amounts) -> None:
        """To the work that was really done, whether or not it fits."""
        with self._lock:
            self.give_back(key)
            self._shares[key] = Counter(share)
            self._taken.update(share)

    def raise_to(self, key: str, work: Amounts) -> None:
        with self._lock:
            self.resize(key, self._shares.get(key, Counter()) | Counter(work))

    def lower_to(self, key: str, work: Amounts) -> None:
        with self._lock:
            if key in self._shares:
                self.resize(key, self._shares[key] & Counter(work))

    def give_back(self, key: str, up_to: Amounts | None = None) -> None:
        """A share that is larger than a bill waits for its scope's next one."""
        with self._lock:
            if up_to is None or self._shares.get(key, Counter()) <= Counter(up_to):
                self._taken.subtract(self._shares.pop(key, {}))


class Denials:
    """The customers whom the cluster last turned away, since it never denies a record."""

    def __init__(self) -> None:
        # Until when each is closed, by meter, so that one denial cannot replace another.
        self._closed: OrderedDict[tuple[Any, ...], dict[str, float]] = OrderedDict()

    def heard(self, call: Call, answer: Answer) -> None:
        workspace, amounts = call.workspace, call.body.get("amounts", {})
        if answer.suspended or (answer.settings and answer.settings.suspended):
            self._close((workspace, None, None), math.inf, set())
        elif call.op not in ("charge", "reserve", "check", "record"):
            return
        elif answer.status in ("denied", "no_limit"):
            wait = answer.retry_after_ms / 1000 if answer.retry_after_ms else math.inf
            subject = call.body["subject"] if answer.member else answer.subject
            self._close((workspace, subject, answer.member), wait, _meters(amounts))
        elif answer.allowed and not answer.replayed and self._closed:
            for customer in _levels(call.body):
                self._open(customer, _meters(amounts) | {_ANY_METER})

    def is_closed(self, reserve: Call) -> bool:
        entries = [self._closed.get(customer, {}) for customer in _levels(reserve.body)]
        return any(time.monotonic() < until for entry in entries for until in entry.values())

    def _close(self, customer: tuple[Any, ...], seconds: float, meters: set[str]) -> None:
        until = time.monotonic() + max(seconds, _MIN_CLOSED_SECONDS)
        earlier = self._closed.pop(customer, {})
        later = {meter: max(until, earlier.get(meter, until)) for meter in meters or {_ANY_METER}}
        self._closed[customer] = earlier | later
        if len(self._closed) > _MAX_CUSTOMERS:
            self._closed.popitem(last=False)

    def _open(self, customer: tuple[Any, ...], meters: set[str]) -> None:
        earlier = self._closed.get(customer, {})
        if rest := {meter: until for meter, until in earlier.items() if meter not in meters}:
            self._closed[customer] = rest
        else:
            self._closed.pop(customer, None)


def _levels(body: Mapping[str, Any]) -> list[tuple[Any, ...]]:
    workspace, subject = body["workspace"], body.get("subject")
    member = body.get("member")
    return [(workspace, None, None), (workspace, subject, None), (workspace, subject, member)]


def _meters(amounts: Amounts) -> set[str]:
    return {meter for meter, amount in amounts.items() if amount}
