"""The life of a scoped reservation's hold: reserve, extend, settle. It does no I/O.

A client runs these steps in a thread or task of their own, so that nothing that interrupts the
work can interrupt them.
"""

import hashlib
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass
from typing import Any, Generic, Literal, Protocol, TypeVar

from tallyhall._answers import UNDECIDED, Amounts, Answer, Bill, Unbilled, Usage
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._calls import CallBuilder
from tallyhall._resending import Resender

# Above this many unsettled holds, a reserve that ended `unknown` is left to expire.
MAX_KEEPERS_FOR_FOLLOW_UP = 1_000
# Work that has counted and then falls silent for this long, and a time to live, is abandoned.
MIN_IDLE_SECONDS = 60.0
_GRACE_SECONDS = 2.0
_RESEND_PAUSE_SECONDS = 1.0
_RESEND_SECONDS = 3_600.0
_CALLS = CallBuilder()
_LOG = logging.getLogger("tallyhall")


def record_key(key: str) -> str:
    """The key under which work is recorded once the hold of `key` has ended."""
    return "record:" + hashlib.sha256(key.encode()).hexdigest()


def is_open(reserved: Answer) -> bool:
    """A replayed reservation is `allowed` even if its hold has ended, so check both."""
    return reserved.allowed and reserved.hold == "open"


def check_billed(keepers: Iterable["HoldKeeper[Any]"]) -> None:
    if bills := [bill for keeper in keepers for bill in keeper.unbilled]:
        raise Unbilled(bills)


@dataclass(frozen=True)
class Wait:
    """A sleep that `HoldKeeper.woken` cuts short."""

    seconds: float


class Settable(Protocol):
    def set(self) -> None: ...
    def clear(self) -> None: ...


Event = TypeVar("Event", bound=Settable)
Result = TypeVar("Result")
KeeperSteps = Generator[Attempt | Wait | float, Any, Result]


class HoldKeeper(Generic[Event]):
    """`started` is set once `reserved` is known, and `reported` once `settlement` is.

    With `follows_up`, a reserve that ends `unknown` is followed up, and its hold released.
    The steps end whenever nothing is left to bill, so abandoned work keeps no thread or task.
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
        # What closing made it give up on.
        self.unbilled: list[Bill] = []
        self._has_given_up = False
        self._new_event = new_event
        self._resender = resender
        self._reserve = reserve
        self._ttl: float = fields["ttl_ms"] / 1000
        self._include_usage: bool = fields.get("include_usage", False)
        self._follows_up = follows_up
        self._settle_by = math.inf
        self._idle_at = 0.0
        self._billed: Amounts = {}
        # Each record's key is derived from the key before it.
        self._last_key = self.key
        # Reentrant, since the garbage collector can end a generator's scope on any thread.
        self._lock = threading.RLock()
        self._is_resting = False

    @property
    def is_closing(self) -> bool:
        return self._settle_by < math.inf

    def still_working(self, seconds: float = 0) -> None:
        """The work is not abandoned, nor will it be within these seconds."""
        patience = max(seconds, self._ttl, MIN_IDLE_SECONDS)
        self._idle_at = max(self._idle_at, time.monotonic() + patience)

    def end(self, *, succeeded: bool) -> None:
        self.succeeded = succeeded
        self.woken.set()

    def resumes(self) -> bool:
        """Ask after each use and the end. If true, the caller must run `bill_rest`."""
        with self._lock:
            if resumes := self._is_resting and self._has_more_to_bill():
                self._is_resting, self.reported = False, self._new_event()
            return resumes

    def close(self) -> None:
        """Gives the work a moment to end, then settles for what it has used so far."""
        self._settle_by = min(self._settle_by, time.monotonic() + _GRACE_SECONDS)
        self.woken.set()

    def on_stop(self) -> Callable[[], None]:
        """Gives what wakes everything that waits for the coming steps, however they end."""
        reported = self.reported

        def wake() -> None:
            self.started.set()
            reported.set()

        return wake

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
        yield from self._await_work(extend_at=0 if answer.replayed else sent + self._ttl / 3)
        yield from self._settle()
        if not self._rests():
            yield from self.bill_rest()

    def bill_rest(self) -> KeeperSteps[None]:
        """Bills the work that went on after its hold had been settled."""
        while True:
            yield from self._await_work(extend_at=math.inf)
            due = self._due()
            rest = {meter: amount - self._billed.get(meter, 0) for meter, amount in due.items()}
            self._billed = due
            yield from self._record(rest)
            if self._rests():
                return

    def _rests(self) -> bool:
        with self._lock:
            self._is_resting = not self._has_more_to_bill()
            return self._is_resting

    def _has_more_to_bill(self) -> bool:
        """Once the client is closed, that waits for the work's end."""
        if self.is_closing and self.succeeded is None:
            return False
        return any(due > self._billed.get(meter, 0) for meter, due in self._due().items())

    def _await_work(self, extend_at: float) -> KeeperSteps[None]:
        """Extends the hold until the work ends or is abandoned, or the client closes."""
        while self.succeeded is None:
            settle_at = min(self._settle_by, self._idle_at if self.used else math.inf)
            if (now := time.monotonic()) >= settle_at:
                return
            if now < extend_at:
                yield Wait(min(extend_at - now, settle_at - now, self._ttl))
                continue
            call = _CALLS.extend(self.workspace, self.key, self._ttl)
            answer = yield from self._resender.steps(call)
            self.extended(answer)
            extend_at = now + self._ttl / 3 if answer or answer.status in UNDECIDED else math.inf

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
            yield from self._record(due)
        elif not answer:
            # Whoever makes this commit later may need its record key.
            self._last_key = record_key(self.key)

    def _record(self, amounts: Amounts) -> KeeperSteps[None]:
        self._last_key = key = record_key(self._last_key)
        usage = self._include_usage
        yield from self._bill(_CALLS.record(self.workspace, amounts, key=key, include_usage=usage))

    def _bill(self, call: Call) -> KeeperSteps[Answer]:
        """The scope waits for one timeout. After that the call is resent in the background."""
        answer = Answer("unknown", call.key, "the settlement was interrupted")
        try:
            answer = yield from self._resender.steps(call)
            if answer.status in UNDECIDED:
                message = f"the {call.op} is resent for an hour or until the client closes: "
                self._report(Answer("unknown", call.key, f"{message}{answer.message}"))
                self.reported.set()
                answer = yield from self._resend(call, answer, _RESEND_SECONDS)
                self.reported.clear()
                if not answer:
                    return answer
            self._report(answer)
            return answer
        finally:
            if not answer and answer.status != "expired":
                self._give_up(call, answer)

    def _report(self, answer: Answer) -> None:
        """A later success must not hide an earlier failure."""
        if not self._has_given_up:
            self.settlement, self.usage = answer, answer.usage

    def _give_up(self, call: Call, answer: Answer) -> None:
        amounts = call.body.get("amounts", {})
        if any(amounts.values()):
            kind: Literal["commit", "record"] = "commit" if call.op == "commit" else "record"
            bill = Bill(kind, self.workspace, call.body["key"], amounts)
            self._has_given_up = True
            if self.is_closing:
                self.unbilled.append(bill)
            _LOG.error("gave up on work that may be unbilled: %r, after %r", bill, answer)

    def _resend(self, call: Call, answer: Answer, seconds: float) -> KeeperSteps[Answer]:
        deadline = time.monotonic() + seconds
        while answer.status in UNDECIDED and not self.is_closing and time.monotonic() < deadline:
            yield Wait(_RESEND_PAUSE_SECONDS)
            answer = yield from self._resender.steps(call)
        return answer
