"""The life of a scoped reservation's hold: reserve, extend, settle. It does no I/O.

A client runs these steps in a thread or task of their own, so that nothing that interrupts the
work can interrupt them.
"""

import logging
import math
import os
import time
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, replace
from typing import Any, Generic, Protocol, TypeVar

from tallyhall._answers import UNDECIDED, Answer, Bill, Unbilled, Usage
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._calls import CallBuilder
from tallyhall._resending import Resender
from tallyhall._tally import Tally, finds_hold_missing

# Above this many unsettled holds, a reserve that ended `unknown` is left to expire.
MAX_KEEPERS_FOR_FOLLOW_UP = 1_000
# Work that has counted and then falls silent for this long, or a time to live, is abandoned.
MIN_IDLE_SECONDS = 60.0
GRACE_SECONDS = 2.0
LOG = logging.getLogger("tallyhall")
_MIN_EXTENSION_SECONDS = 0.25
# If these are all slow, the time to live is shorter than a round trip.
_MAX_CONFIRMATIONS = 3
_RESEND_PAUSE_SECONDS = 1.0
_RESEND_SECONDS = 3_600.0
_CALLS = CallBuilder()

# Every keeper that has steps to take or work to bill, whatever became of its thread or task.
unsettled: set["HoldKeeper[Any]"] = set()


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


class Home(Protocol):
    """A keeper's client."""

    def _let_work_end(self, keepers: list["HoldKeeper[Any]"]) -> None:
        """Waits, for a bounded time, for those of these closed keepers that can still run."""

    def _bill_now(self, keepers: list["HoldKeeper[Any]"]) -> None:
        """Blocks until all that they have counted is billed or logged. It needs no event loop."""


class HoldKeeper(Generic[Event]):
    """`started` is set once `reserved` is known, and `reported` once `settlement` is.

    With `follows_up`, a reserve that ends `unknown` is followed up, and its hold released.
    The steps end whenever nothing is left to bill, so abandoned work keeps no thread or task.
    """

    def __init__(
        self,
        home: Home,
        resender: Resender,
        reserve: Call,
        new_event: Callable[[], Event],
        *,
        owner_given: bool,
        follows_up: bool,
    ) -> None:
        self.home = home
        self.pid = os.getpid()
        # The caller's next try, as the same owner, may already be working under the hold.
        self.tally = Tally(reserve, releases_unused=not owner_given)
        self.workspace, self.key = self.tally.workspace, self.tally.key
        self.started, self.reported, self.woken = new_event(), new_event(), new_event()
        self.reserved = Answer("busy", self.key, "the reservation was stopped before it was sent")
        self.settlement: Answer | None = None
        self.usage: list[Usage] | None = None
        self.expires_at = self.reserved.expires_at
        self.error: Exception | None = None
        # What closing made it give up on.
        self.unbilled: list[Bill] = []
        self.last_bill_was_answered = True
        self._has_given_up = False
        self._new_event = new_event
        self._resender = resender
        self._reserve = reserve
        self._ttl: float = reserve.body["ttl_ms"] / 1000
        self._follows_up = follows_up
        self._settle_by = math.inf
        self._idle_at = 0.0
        self._is_resting = False

    @property
    def is_closing(self) -> bool:
        return self._settle_by < math.inf

    def still_working(self, seconds: float = 0) -> None:
        """The work is not abandoned, nor will it be within these seconds."""
        patience = max(seconds, self._ttl, MIN_IDLE_SECONDS)
        self._idle_at = max(self._idle_at, time.monotonic() + patience)

    def end(self, *, succeeded: bool) -> None:
        with self.tally.lock:
            self.tally.succeeded = succeeded
        self.woken.set()

    def resumes(self) -> bool:
        """Ask after each use and the end. If true, the caller must run `bill_rest`."""
        with self.tally.lock:
            if self._is_resting and self.tally.owes():
                unsettled.add(self)
                if self._has_more_to_bill():
                    self._is_resting, self.reported = False, self._new_event()
                    return True
            return False

    def close(self) -> None:
        """Once woken, it gives the work a moment to end, then settles for what it has used."""
        self._settle_by = min(self._settle_by, time.monotonic() + GRACE_SECONDS)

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
        for _ in range(_MAX_CONFIRMATIONS):
            is_awaited = is_open(answer) and self.tally.succeeded is None
            if not is_awaited or time.monotonic() - sent < self._ttl * 2 / 3:
                break
            sent = time.monotonic()
            answer = yield from self._confirm(answer)
        self.reserved, self.usage, self.expires_at = answer, answer.usage, answer.expires_at
        self.tally.log.admitted_at = answer.decided_at
        self.started.set()
        if answer.status == "unknown" and self._follows_up:
            answer = yield from self._resend(self._reserve.finish_only(), answer, self._ttl)
        if is_open(answer):
            # A hold that was resumed may be about to expire.
            yield from self._await_work(extend_at=0 if answer.replayed else sent + self._ttl / 3)
            yield from self._bill_due()
        if not self._rests():
            yield from self.bill_rest()

    def _confirm(self, reserved: Answer) -> KeeperSteps[Answer]:
        """The hold may have expired while its answer was on the way."""
        answer = yield from self._resender.steps(_CALLS.extend(self.workspace, self.key, self._ttl))
        if answer.status == "expired":
            return replace(reserved, hold="expired")
        return replace(reserved, expires_at=answer.expires_at) if answer else answer

    def bill_rest(self) -> KeeperSteps[None]:
        """Bills the work that went on after its hold had been settled."""
        while True:
            yield from self._await_work(extend_at=math.inf)
            yield from self._bill_due()
            if self._rests():
                return

    def bill_now(self) -> KeeperSteps[None]:
        """After `close`: bills all that is counted by now, whether or not the other steps go on."""
        if is_open(self.reserved):
            if self.tally.under_way:
                yield from self._bill_due()
            yield from self._bill_due()
        self._leave_if_settled()

    def give_up(self, why: str) -> None:
        """Logs all that is counted and not known to be billed, since it cannot be sent."""
        while self.tally.owes() and (call := self.tally.next_call()):
            self._conclude(call, Answer("unknown", call.key, why))
        self._is_resting = True
        self._leave_if_settled()

    def _rests(self) -> bool:
        with self.tally.lock:
            self._is_resting = not self._has_more_to_bill()
            self._leave_if_settled()
            return self._is_resting

    def _leave_if_settled(self) -> None:
        with self.tally.lock:
            if not self.tally.owes():
                self._is_resting = True
                unsettled.discard(self)

    def _has_more_to_bill(self) -> bool:
        """Once the client is closed, that waits for the end of the work or of the process."""
        return self.tally.owes() and not (self.is_closing and self.tally.succeeded is None)

    def _await_work(self, extend_at: float) -> KeeperSteps[None]:
        """Extends the hold until the work ends or is abandoned, or the client closes."""
        while self.tally.succeeded is None:
            settle_at = min(self._settle_by, self._idle_at if self.tally.used else math.inf)
            if (now := time.monotonic()) >= settle_at:
                return
            if now < extend_at:
                yield Wait(min(extend_at - now, settle_at - now, self._ttl))
                continue
            call = _CALLS.extend(self.workspace, self.key, self._ttl)
            # A silent node must leave time to ask another before the hold expires.
            seconds = max(self._ttl / 3, _MIN_EXTENSION_SECONDS)
            answer = yield from self._resender.steps(call, at_most=seconds)
            self.extended(answer)
            extend_at = now + self._ttl / 3 if answer or answer.status in UNDECIDED else math.inf

    def _bill_due(self) -> KeeperSteps[None]:
        """The scope waits for one timeout. After that a call is resent in the background."""
        call = self.tally.next_call()
        while call:
            answer = yield from self._resender.steps(call)
            is_delayed = answer.status in UNDECIDED
            if is_delayed:
                message = f"the {call.op} is resent for an hour or until the client closes: "
                self._report(Answer("unknown", call.key, f"{message}{answer.message}"))
            if is_delayed and not self.is_closing:
                self.reported.set()
                last = yield from self._resend(call, answer, _RESEND_SECONDS)
                # An earlier try may be in a backup that is yet to be restored.
                answer = answer if finds_hold_missing(last) else last
                self.reported.clear()
            if answer or not is_delayed:
                self._report(answer)
            self._conclude(call, answer)
            call = self.tally.under_way

    def _report(self, answer: Answer) -> None:
        """A later success must not hide an earlier failure."""
        if not self._has_given_up:
            self.settlement, self.usage = answer, answer.usage

    def _conclude(self, call: Call, answer: Answer) -> None:
        # Under the lock, or an exit could find nothing owed before the log has the bill.
        with self.tally.lock:
            self.last_bill_was_answered = answer.status not in UNDECIDED
            if bill := self.tally.conclude(call, answer):
                self._has_given_up |= not answer
                if self.is_closing:
                    self.unbilled.append(bill)
                cause = "its meters had lost their limits" if answer else repr(answer)
                LOG.error("gave up on work that may be unbilled: %r, after %s", bill, cause)

    def _resend(self, call: Call, answer: Answer, seconds: float) -> KeeperSteps[Answer]:
        deadline = time.monotonic() + seconds
        while answer.status in UNDECIDED and not self.is_closing and time.monotonic() < deadline:
            yield Wait(_RESEND_PAUSE_SECONDS)
            answer = yield from self._resender.steps(call)
        return answer
