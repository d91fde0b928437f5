"""The life of a scope's hold: reserve, report, settle. It does no I/O.

A report carries totals, so several threads may run these steps at once, or be interrupted in them.
"""

import logging
import math
import os
import threading
import time
from dataclasses import replace
from datetime import datetime
from typing import Any

from tallyhall._answers import UNDECIDED, Answer, Bill, Usage
from tallyhall._call import Call
from tallyhall._calls import BUILD
from tallyhall._resending import Resender, Steps
from tallyhall._runner import Send, background
from tallyhall._scope_log import ScopeLog
from tallyhall._tally import Tally, without_uncapped_meter

# Work that has counted and then falls silent for this long, or a time to live, is abandoned.
MIN_IDLE_SECONDS = 60.0
# Shorter work needs only its final report. Later reports leave some slack for a late timer.
FIRST_REPORT_SECONDS, REPORT_SECONDS = 1.0, 0.9
LOG = logging.getLogger("tallyhall")
# Above this many unsettled scopes, a reserve that ended `unknown` is left to expire.
_MAX_SCOPES_FOR_FOLLOW_UP = 1_000
_MIN_EXTENSION_SECONDS = 0.25
# If these are all slow, the time to live is shorter than a round trip.
_MAX_CONFIRMATIONS = 3
_RESEND_PAUSE_SECONDS, _RESEND_SECONDS = 1.0, 3_600.0

# Abandoned work that has been billed is not here, so that it can be collected.
unsettled: set["Scope"] = set()


class Scope:
    def __init__(self, resender: Resender, send: Send, reserve: Call, *, is_resumable: bool):
        """`send` serves the steps that run in the background. With an owner, it `is_resumable`."""
        self.resender, self.send, self.pid = resender, send, os.getpid()
        self.workspace, self.key = reserve.body["workspace"], reserve.body["key"]
        self.tally = Tally(self.workspace, self.key, reserve.body["amounts"])
        self.log = ScopeLog()
        # Reentrant, since the garbage collector can end a generator's scope on any thread.
        self.lock = threading.RLock()
        self.reserved: Answer | None = None
        self.settlement: Answer | None = None
        self.usage: list[Usage] | None = None
        self.unbilled: list[Bill] = []
        # The bill that is being resent, as it was logged.
        self.delayed: Bill | None = None
        self.needs_loop = self._has_begun = self._is_kept = False
        self._reserve, self._ttl = reserve, reserve.body["ttl_ms"] / 1000
        # The caller's next try, as the same owner, may already be working under an unused hold.
        self._leaves_unused_hold = self._is_resumable = is_resumable
        self._reported = self.tally.totals()
        self._extend_at = self._idle_at = 0.0

    def reserve(self) -> Steps[Answer]:
        unsettled.add(self)
        sent = time.monotonic()
        answer = yield from self.resender.steps(self._reserve)
        if _is_open(answer) and answer.replayed and self._is_resumable:
            earlier = yield from self._report(math.inf)
            self._reported = self.tally.earlier = {**self._reported, **earlier.amounts}
            answer = _as_of(answer, earlier)
        for _ in range(_MAX_CONFIRMATIONS):
            if not _is_open(answer) or time.monotonic() - sent < self._ttl * 2 / 3:
                break
            # The hold may have expired while its answer was on the way.
            sent = time.monotonic()
            answer = _as_of(answer, (yield from self._extend(math.inf)))
        self.log.admitted_at, self.tally.expires_at = answer.decided_at, answer.expires_at
        self.reserved, self.usage, self._extend_at = answer, answer.usage, sent + self._ttl / 3
        if _is_open(answer):
            self.still_working()
            self._has_begun = True
        return answer

    def still_working(self, seconds: float = 0) -> None:
        """The work is not abandoned, nor will it be within these seconds."""
        with self.lock:
            idle_at = time.monotonic() + max(seconds, self._ttl, MIN_IDLE_SECONDS)
            self._idle_at = max(self._idle_at, idle_at)
            if not self._is_kept:
                unsettled.add(self)
                look_at = time.monotonic() + FIRST_REPORT_SECONDS
                background().start(self._keep(look_at), self.send, min(look_at, self._extend_at))
                self._is_kept = True

    def end(self, *, succeeded: bool) -> None:
        with self.lock:
            self.tally.succeeded = succeeded
            unsettled.add(self)

    def hand_over(self) -> None:
        """After the end: leaves to the background whatever the caller has not settled."""
        if self._owes():
            background().start(self._resend(), self.send)
        self._leave_if_settled()

    def settle(self, *, is_last_try: bool = False) -> Steps[bool]:
        """Ends the hold and bills all that is counted. False if an answer did not come in time."""
        if self._owes() and self._is_reserve_in_doubt():
            call = self._reserve if self.reserved is None else self._reserve.finish_only()
            if (answer := (yield from self.resender.steps(call))).status in UNDECIDED:
                return False
            self.reserved = answer
        if bill := self.due():
            answer, sent = yield from self._send(self.tally.to_send(bill))
            if sent.call == "report" and self._finds_hold_gone(bill, answer):
                answer, sent = yield from self._send(self.tally.to_send(bill))
            with self.lock:
                if self.tally.is_due(bill.amounts):
                    if answer.status in UNDECIDED and not is_last_try:
                        self._delay(self.tally.to_log(bill), answer)
                        return False
                    self._conclude(bill, answer, sent)
        self._leave_if_settled()
        return True

    def due(self) -> Bill | None:
        with self.lock:
            return self.tally.bill() if self._owes() and not self._is_reserve_in_doubt() else None

    def give_up(self, why: str) -> None:
        """Logs all that is counted and not known to be billed."""
        with self.lock:
            if bill := self.due():
                self._conclude(bill, Answer("unknown", bill.key, why), self.tally.to_send(bill))
            self._leaves_unused_hold |= self.tally.succeeded is not None
            self._leave_if_settled()

    def _is_reserve_in_doubt(self) -> bool:
        return self.reserved is None or self.reserved.status == "unknown"

    def _owes(self) -> bool:
        if not self._has_begun:
            if self._leaves_unused_hold or self.tally.succeeded is None:
                return False
            if self.reserved is None or not _is_open(self.reserved):
                return self._is_reserve_in_doubt() and len(unsettled) <= _MAX_SCOPES_FOR_FOLLOW_UP
        return self.tally.is_due(self.tally.totals())

    def _leave_if_settled(self) -> None:
        with self.lock:
            if not self._owes() and (self.tally.succeeded is not None or not self._is_kept):
                unsettled.discard(self)

    def _keep(self, look_at: float) -> Steps[None]:
        """Reports and extends until the work ends or is abandoned."""
        tally = self.tally
        # A silent node must leave time to ask another before the hold expires.
        at_most = max(self._ttl / 3, _MIN_EXTENSION_SECONDS)
        while tally.succeeded is None:
            yield min(look_at, self._extend_at) - time.monotonic()
            if tally.succeeded is not None:
                return
            look_at = (now := time.monotonic()) + REPORT_SECONDS
            has_news = tally.totals() != self._reported and not tally.is_gone
            if tally.used and now >= self._idle_at:
                yield from self._resend()
                with self.lock:
                    self._is_kept, self._extend_at = self._idle_at > now, math.inf
                    if not self._is_kept:
                        return self._leave_if_settled()
            elif has_news or now >= self._extend_at:
                send = self._report if has_news else self._extend
                has_ended = (yield from send(at_most)).status in ("expired", "conflict")
                self._extend_at = math.inf if has_ended else now + self._ttl / 3

    def _resend(self) -> Steps[None]:
        deadline = time.monotonic() + (_RESEND_SECONDS if self._has_begun else self._ttl)
        while not (yield from self.settle()):
            if time.monotonic() > deadline:
                return self.give_up("no answer came in an hour")
            yield _RESEND_PAUSE_SECONDS

    def _extend(self, at_most: float) -> Steps[Answer]:
        call = BUILD.extend(self.workspace, self.key, self._ttl)
        answer = yield from self.resender.steps(call, at_most)
        self.tally.extended(answer)
        return answer

    def _report(self, at_most: float) -> Steps[Answer]:
        bill = Bill("report", self.workspace, self.key, self.tally.totals())
        return (yield from self._send(bill, at_most))[0]

    def _send(self, bill: Bill, at_most: float = math.inf) -> Steps[tuple[Answer, Bill]]:
        """Also gives the bill as it was last sent, without meters that have lost their limit."""
        sent, call = bill, self._call_for(bill)
        answer = yield from self.resender.steps(call, at_most)
        if capped := without_uncapped_meter(bill, answer):
            answer, sent = yield from self._send(capped, at_most)
        with self.lock:
            self.tally.extended(answer)
            if call.op == "release" and (answer or answer.status in UNDECIDED):
                self.log.released(replace(bill, amounts=self.tally.reserved))
            elif answer and (bill.call == "record" or not self.tally.is_gone):
                self.log.add(sent, answer)
            if answer.status not in UNDECIDED:
                self._reported = bill.amounts
        return answer, sent

    def _call_for(self, bill: Bill) -> Call:
        """Only a final bill has a time."""
        if bill.first_sent_at is None:
            return BUILD.report(self.workspace, self.key, bill.amounts, ttl=self._ttl)
        options: dict[str, Any] = {"include_usage": self._reserve.body.get("include_usage", False)}
        if self.tally.releases():
            return BUILD.release(self.workspace, self.key, **options)
        options["first_sent_at"] = datetime.fromisoformat(bill.first_sent_at)
        if bill.call == "record":
            return BUILD.record(self.workspace, bill.amounts, key=bill.key, **options)
        return BUILD.report(self.workspace, self.key, bill.amounts, final=True, **options)

    def _finds_hold_gone(self, bill: Bill, answer: Answer) -> bool:
        """A restored cluster may lack the hold. But a try that timed out may be in its backup."""
        is_missing = answer.status in ("not_found", "conflict") and not answer.hold
        is_gone = answer.hold == "released" or (is_missing and not self.delayed)
        with self.lock:
            is_gone &= self.tally.is_due(bill.amounts) and not self.tally.releases()
            if is_gone and not self.tally.is_gone:
                self.tally.is_gone = True
                self.log.released(replace(bill, amounts=self.tally.reserved))
        return is_gone

    def _delay(self, bill: Bill, answer: Answer) -> None:
        """Logs it at once, since a process can end unannounced, as a task queue's workers do."""
        if not self.delayed or (self.tally.succeeded is not None and bill != self.delayed):
            self.delayed = bill
            if any(bill.amounts.values()):
                LOG.warning("resending work that may be unbilled: %r, after %r", bill, answer)
        message = f"the bill is resent for an hour or until the client closes: {answer.message}"
        self.settlement = Answer("unknown", bill.key, message)

    def _conclude(self, bill: Bill, answer: Answer, sent: Bill) -> None:
        if answer.status in UNDECIDED:
            answer = Answer("unknown", bill.key, answer.message)
            if not self.tally.releases():
                self.log.add(sent, None)
        self.delayed, self.settlement, self.usage = None, answer, answer.usage
        if lost := self.tally.conclude(bill, sent.amounts if answer else {}):
            self.unbilled.append(lost)
            cause = "a meter had lost its limit" if answer else repr(answer)
            LOG.error("gave up on work that may be unbilled: %r, after %s", lost, cause)


def _is_open(reserved: Answer) -> bool:
    """A replayed reservation is `allowed` even if its hold has ended, so check both."""
    return reserved.allowed and reserved.hold == "open"


def _as_of(reserved: Answer, later: Answer) -> Answer:
    if later or later.status == "expired":
        hold = later.hold or ("open" if later else "expired")
        return replace(reserved, hold=hold, expires_at=later.expires_at)
    return later
