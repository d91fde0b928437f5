"""The life of a scoped reservation's hold: reserve, extend, settle. It does no I/O.

A client runs these steps in a thread or task of their own, so that nothing that interrupts the
work can interrupt them.
"""

import hashlib
import math
import os
import threading
import time
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from tallyhall._answers import UNDECIDED, Amounts, Answer, Usage
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._calls import CallBuilder
from tallyhall._resending import Resender

# Above this many unsettled holds, a reserve that ended `unknown` is left to expire.
MAX_KEEPERS_FOR_FOLLOW_UP = 1_000
_GRACE_SECONDS = 2.0
_RESEND_PAUSE_SECONDS = 1.0
_RESEND_SECONDS = 3_600.0
_CALLS = CallBuilder()


def record_key(key: str) -> str:
    """The key under which work is recorded once the hold of `key` has ended."""
    return "record:" + hashlib.sha256(key.encode()).hexdigest()


def is_open(reserved: Answer) -> bool:
    """A replayed reservation is `allowed` even if its hold has ended, so check both."""
    return reserved.allowed and reserved.hold == "open"


@dataclass(frozen=True)
class Wait:
    """A sleep that `HoldKeeper.woken` cuts short."""

    seconds: float


class Settable(Protocol):
    def set(self) -> None: ...


Event = TypeVar("Event", bound=Settable)
Result = TypeVar("Result")
KeeperSteps = Generator[Attempt | Wait | float, Any, Result]


class HoldKeeper(Generic[Event]):
    """`started` is set once `reserved` is known, and `reported` once `settlement` is.

    With `follows_up`, a reserve that ends `unknown` is followed up, and its hold released.
    """

    def __init__(
        self, resender: Resender, reserve: Call, new_event: Callable[[], Event], *, follows_up: bool
    ) -> None:
        fields: dict[str, Any] = reserve.body
        self.pid = os.getpid()
        self.workspace: str = fields["workspace"]
        self.key: str = fields["key"]
        self.amounts: Amounts = fields["amounts"]
        self.started, self.reported, self.woken = new_event(), new_event(), new_event()
        self.reserved = Answer("busy", self.key, "the reservation was stopped before it was sent")
        self.settlement: Answer | None = None
        self.usage: list[Usage] | None = None
        self.expires_at = self.reserved.expires_at
        self.error: Exception | None = None
        # Replaced and never changed, so that it can be read without a lock.
        self.used: Amounts = {}
        self.succeeded: bool | None = None
        self._resender = resender
        self._reserve = reserve
        self._ttl: float = fields["ttl_ms"] / 1000
        self._include_usage: bool = fields.get("include_usage", False)
        self._follows_up = follows_up
        self._settle_by = math.inf
        self._billed: Amounts = {}
        self._end_lock = threading.Lock()
        self._outlived = False

    def end(self, *, succeeded: bool) -> bool:
        """The work is over. If it outlived `steps`, the caller must run `record_rest`."""
        with self._end_lock:
            self.succeeded = succeeded
            outlived = self._outlived
        self.woken.set()
        return outlived

    def close(self) -> None:
        """Gives the work a moment to end, then settles for what it has used so far."""
        self._settle_by = min(self._settle_by, time.monotonic() + _GRACE_SECONDS)
        self.woken.set()

    def stopped(self) -> None:
        """Wakes everything that waits for the steps, however they ended."""
        self.started.set()
        self.reported.set()

    def extended(self, answer: Answer) -> None:
        if answer.expires_at and self.expires_at:
            self.expires_at = max(self.expires_at, answer.expires_at)

    def steps(self) -> KeeperSteps[None]:
        sent = time.monotonic()
        answer = yield from self._resender.steps(self._reserve)
        self.reserved, self.usage, self.expires_at = answer, answer.usage, answer.expires_at
        self.started.set()
        if answer.status == "unknown" and self._follows_up:
            answer = yield from self._resend(self._reserve.finish_only(), answer, self._ttl)
        if not is_open(answer):
            return
        # A hold that was resumed may be about to expire.
        yield from self._extend(0 if answer.replayed else sent + self._ttl / 3)
        yield from self._settle()
        with self._end_lock:
            self._outlived = outlived = self.succeeded is None
        if not outlived:
            yield from self.record_rest()

    def record_rest(self) -> KeeperSteps[None]:
        """Bills the work that went on after its hold had been settled."""
        rest = {meter: due - self._billed.get(meter, 0) for meter, due in self._due().items()}
        if self.settlement and self.settlement.key and any(rest.values()):
            yield from self._record(self.settlement.key, rest)

    def _extend(self, due: float) -> KeeperSteps[None]:
        while self.succeeded is None and (now := time.monotonic()) < self._settle_by:
            if now < due:
                yield Wait(min(due - now, self._settle_by - now, self._ttl))
                continue
            call = _CALLS.extend(self.workspace, self.key, self._ttl)
            answer = yield from self._resender.steps(call)
            self.extended(answer)
            due = now + self._ttl / 3 if answer or answer.status in UNDECIDED else math.inf

    def _due(self) -> Amounts:
        """Empty if the hold is to be released."""
        if used := self.used:
            return {meter: used.get(meter, 0) for meter in self.amounts}
        return self.amounts if self.succeeded else {}

    def _settle(self) -> KeeperSteps[None]:
        self._billed = due = self._due()
        usage = self._include_usage
        answer = yield from self._bill(
            _CALLS.commit(self.workspace, self.key, due, include_usage=usage)
            if due
            else _CALLS.release(self.workspace, self.key, include_usage=usage)
        )
        if answer.status == "expired":
            yield from self._record(self.key, due)

    def _record(self, after_key: str, amounts: Amounts) -> KeeperSteps[None]:
        key, usage = record_key(after_key), self._include_usage
        yield from self._bill(_CALLS.record(self.workspace, amounts, key=key, include_usage=usage))

    def _bill(self, call: Call) -> KeeperSteps[Answer]:
        """The scope waits for one timeout. After that the call is resent in the background."""
        answer = yield from self._resender.steps(call)
        if answer.status in UNDECIDED:
            message = f"the {call.op} is resent for an hour or until the client closes: "
            self.settlement = Answer("unknown", call.key, f"{message}{answer.message}")
            self.reported.set()
            answer = yield from self._resend(call, answer, _RESEND_SECONDS)
            if not answer:
                return answer
        self.settlement, self.usage = answer, answer.usage
        return answer

    def _resend(self, call: Call, answer: Answer, seconds: float) -> KeeperSteps[Answer]:
        deadline = time.monotonic() + seconds
        while answer.status in UNDECIDED and not self._closing and time.monotonic() < deadline:
            yield Wait(_RESEND_PAUSE_SECONDS)
            answer = yield from self._resender.steps(call)
        return answer

    @property
    def _closing(self) -> bool:
        return self._settle_by < math.inf
