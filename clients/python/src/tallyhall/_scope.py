"""The life of a scope's hold: reserve, report, settle. It does no I/O.

A report carries totals, so several threads may run these steps at once, or be interrupted in them.
"""

import logging
import math
import os
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime
from typing import Any

from tallyhall._answers import UNDECIDED, Amounts, Answer, Bill, Refused, Usage
from tallyhall._call import Call
from tallyhall._calls import BUILD
from tallyhall._generators import collect_if_quiet, is_in_generator
from tallyhall._kept_bill import KeptBill
from tallyhall._names import problem_with
from tallyhall._prices import Prices
from tallyhall._resending import RefusedInDoubt, Resender, Steps
from tallyhall._room import Room
from tallyhall._runner import Send, background
from tallyhall._scope_log import DETAILS, ScopeLog, record_key, was_released
from tallyhall._spool import Spool
from tallyhall._tally import Tally, beyond, highest

# A kill may lose a second of work, of which some is slack for a copy, a late timer and the way.
REPORT_SECONDS = 0.7
# With a spool, totals go there if the cluster has not confirmed them so soon after they were sent,
GUARD_SECONDS = 0.2
# and the spool takes over a final report that has had no answer for this long.
SPOOLED_BILL_SECONDS = 1.0
LOG = logging.getLogger("tallyhall")
# While this many reserves in doubt are followed up, the hold of a further one is left to expire.
_MAX_FOLLOW_UPS = 10_000
_MIN_EXTENSION_SECONDS = 0.25
# If these are all slow, the time to live is shorter than a round trip.
_MAX_CONFIRMATIONS = 3
_GROWTH_SECONDS = 10.0
_RESEND_PAUSE_SECONDS, _RESEND_SECONDS = 1.0, 3_600.0

unsettled: set["Scope"] = set()
_following_up: set["Scope"] = set()


class Scope:
    def __init__(
        self,
        resender: Resender,
        send: Send,
        reserve: Call,
        spool: Spool | None = None,
        wait: float = math.inf,
        prices: Prices | None = None,
        grow_by: Amounts | None = None,
    ):
        """`send` serves the background. With a spool, the work may start unchecked after `wait`."""
        self._spool, self._wait = spool, wait
        self._tracing = resender.tracing and resender.tracing.here()
        self.unchecked = self.is_spooled = False
        # Why the work must stop.
        self.stop: Refused | None = None
        self.room = Room(reserve.body["amounts"], grow_by or {}, prices)
        # The block, and each stream that it has returned.
        self._parts = 1
        # The totals in the spool, until the cluster has them.
        self._spooled: Amounts | None = None
        self.resender, self.send, self.pid = resender, send, os.getpid()
        self.workspace, self.key = reserve.body["workspace"], reserve.body["key"]
        details = {name: reserve.body[name] for name in DETAILS if name in reserve.body}
        self.log = ScopeLog(self.workspace, self.key, reserve.body["amounts"], details)
        self.tally = Tally(self.log, prices)
        # Reentrant, since the garbage collector can end a generator's scope on any thread.
        self.lock = threading.RLock()
        self.settlement: Answer | None = None
        self.usage: list[Usage] | None = None
        self.unbilled: list[Bill] = []
        # The bills that are being resent, as they were logged.
        self.delayed: list[Bill] = []
        self._awaits_usage = True
        self.needs_loop = self.outlasts_client = self._is_kept = self._is_gone = False
        self._reserve, self._ttl = reserve, float(reserve.body["ttl_ms"]) / 1000
        # A silent node must leave time to ask another before the hold expires.
        self._extension_seconds = max(self._ttl / 3, _MIN_EXTENSION_SECONDS)
        self.may_be_dropped = is_in_generator()
        # Asks whether a reserve in doubt made a hold.
        self._follow_up: Call | None = reserve
        self._reported: Amounts = self.tally.totals
        self._asked = self._reported
        self._extend_at = self._ran_at = 0.0
        # When the newest running report or extension left, with `_asked`, until it ends.
        self._asked_at: float | None = None
        # Whether the last look would have extended the hold, but for that call.
        self._owes_extension = False

    def reserve(self) -> Steps[None]:
        """Raises `Refused` unless the hold is open."""
        unsettled.add(self)
        sent = time.monotonic()
        answer = yield from self._ask(self._reserve, self._wait)
        for _ in range(_MAX_CONFIRMATIONS):
            if not _is_open(answer) or time.monotonic() - sent < self._ttl * 2 / 3:
                break
            # The hold may have expired while its answer was on the way.
            sent = time.monotonic()
            answer = _as_of(answer, (yield from self._ask(self._extension())))
        if self._spool and answer.status in UNDECIDED and not isinstance(answer, RefusedInDoubt):
            if problem := problem_with(self._reserve.body):
                answer = Answer("invalid", self.key, problem)
            else:
                self._start_unchecked(self._spool)
        if self.unchecked:
            return self.still_working()
        follows_up = self._follow_up and answer.status == "unknown"
        self._follow_up = self._reserve.finish_only() if follows_up else None
        if not _is_open(answer):
            problem = "the hold has already ended" if answer.allowed else "nothing was reserved"
            raise Refused(problem, answer)
        self.tally.covered, self.usage, self._extend_at = None, answer.usage, sent + self._ttl / 3
        self.still_working()

    def _start_unchecked(self, spool: Spool) -> None:
        if not self.tally.has_ended and not spool.denials.is_closed(self._reserve):
            self.unchecked = spool.allowance.take(self.key, self.room.size)
        if self.unchecked:
            self._follow_up, self._extend_at = None, math.inf
            self.tally.covered, self.log.admitted_at = None, datetime.now(UTC)
            # A refusal closes the customer, however late it comes.
            late = self.resender.steps(self._reserve, self.resender.timeout, None, self._tracing)
            background().start(late, self.send)

    def note_work(self, *, makes_room: bool) -> None:
        """Work that is done counts against the cap even if it must not be stopped."""
        if makes_room:
            self.make_room()
        elif self._spool and self.unchecked:
            self.room.size = highest(self.room.size, self.tally.estimated())
            self._spool.allowance.raise_to(self.key, self.room.size)

    def make_room(self) -> None:
        """Grows the hold, or for unchecked work its share of the cap. Otherwise the work stops."""
        room = self.room
        room.need = self.tally.estimated()
        if self.stop or self.tally.has_ended:
            self.note_work(makes_room=False)
        elif not self.unchecked:
            if wanted := room.begin_growth():
                background().start(self._grow(wanted), self.send)
        elif any(beyond(room.need, room.size).values()):
            if self._takes_from_cap(room.need):
                room.size = highest(room.size, room.need)
            else:
                why = "the cluster is away, and this process may do no more unchecked work"
                self.stop = Refused("the work must stop", Answer("busy", self.key, why))
                self.note_work(makes_room=False)

    def _takes_from_cap(self, size: Amounts) -> bool:
        if not self._spool or self._spool.denials.is_closed(self._reserve):
            return False
        return self._spool.allowance.take(self.key, beyond(size, self.room.size))

    def _grow(self, wanted: Amounts) -> Steps[None]:
        deadline = time.monotonic() + _GROWTH_SECONDS
        for seconds in (self._wait, math.inf):
            answer = yield from self._ask_for_room(
                wanted, min(seconds, deadline - time.monotonic())
            )
            with self.lock:
                is_away = answer.status in UNDECIDED and not self.tally.has_ended
                has_grown = (
                    answer.grown or answer.allowed or (is_away and self._takes_from_cap(wanted))
                )
            if has_grown or not is_away or seconds >= deadline - time.monotonic():
                break
        with self.lock:
            if not has_grown and self.room.is_short():
                self.stop = Refused("the work must stop, since its hold cannot grow", answer)
            self.room.end_growth(wanted if has_grown else None)
            self.make_room()

    def _ask_for_room(self, wanted: Amounts, seconds: float) -> Steps[Answer]:
        with self.lock:
            totals = self.tally.begin_report()
        report = BUILD.report(self.workspace, self.key, totals, ttl=self._ttl, hold=wanted)
        answer = yield from self._ask(report, seconds)
        if answer.status != "reported" or answer.hold == "open" or self.tally.has_ended:
            return answer
        # Nothing is held any more, and that report is billed. The limits still say if more fits.
        party: Any = {name: self.log.details.get(name) for name in ("subject", "member")}
        check = BUILD.check(self.workspace, beyond(wanted, totals), **party)
        return (yield from self.resender.steps(check, seconds, None, self._tracing))

    def waits_for_room(self) -> bool:
        """Raises `Refused` if the work must stop."""
        with self.lock:
            self.check_not_stopped()
            return self.room.is_growing and self.room.is_short()

    def check_not_stopped(self) -> None:
        if self.stop:
            raise Refused(*self.stop.args)

    def add_stream(self) -> None:
        with self.lock:
            if self.tally.has_ended:
                raise RuntimeError("the reservation is already settled")
            self._parts, self.may_be_dropped = self._parts + 1, True

    def end_part(self) -> bool:
        """Whether the scope must end now."""
        with self.lock:
            self._parts -= 1
            return not (self._parts or self.tally.has_ended) and self.pid == os.getpid()

    def still_working(self) -> None:
        with self.lock:
            self._ran_at = time.monotonic()
            if not self._is_kept:
                unsettled.add(self)
                look_at = min(self._ran_at + REPORT_SECONDS, self._extend_at)
                background().start(self._keep(look_at), self.send, look_at - self._ran_at)
                self._is_kept = True

    def end(self, *, succeeded: bool) -> None:
        with self.lock:
            if self.unchecked and not self.tally.has_ended:
                # Only a bill after the end gives back the whole share of the cap.
                self.tally.covered = None
            self.tally.end(succeeded=succeeded)
            unsettled.add(self)
            if len(_following_up) >= _MAX_FOLLOW_UPS:
                self._follow_up = None
            elif self._follow_up:
                _following_up.add(self)

    def hand_over(self) -> bool:
        """After the end: leaves to the background whatever the caller has not settled, if any."""
        if is_left := bool(self._follow_up or self.due()):
            background().start(self._resend(), self.send)
        self._leave_if_settled()
        return is_left

    def expect_no_usage(self) -> None:
        with self.lock:
            self.tally.adopt(estimates=True)
            self._awaits_usage = False

    def make_last_bill(self) -> Steps[object]:
        """For a close. A usage may yet come, so estimates wait for it or for the exit."""
        with self.lock:
            self.outlasts_client = not self.tally.has_ended
            if keeps_hold := self._awaits_usage and self.tally.may_get_usage():
                totals = self.tally.begin_report()
        if not keeps_hold:
            return (yield from self.settle(is_last_try=True))
        answer = Answer("unknown", self.key, "the spool did not take it")
        if not self.unchecked:
            seconds = SPOOLED_BILL_SECONDS if self._spool else math.inf
            answer = yield from self._ask(self._report(totals), seconds)
        if self.tally.has_ended or not (answer or answer.status in UNDECIDED):
            return (yield from self.settle(is_last_try=True))
        with self.lock:
            if not answer:
                self.settlement, totals = replace(answer, status="unknown"), self.tally.totals
                if not self._keep_running(totals) and any(totals.values()):
                    self._gave_up_on(self._bill_for(totals), repr(answer))
        return None

    def settle(self, *, is_last_try: bool = False) -> Steps[bool]:
        """Ends the hold and bills all that is counted. False if an answer did not come in time."""
        tally = self.tally
        if tally.has_ended and (call := self._follow_up):
            if (answer := (yield from self._ask(call))).status in UNDECIDED:
                return False
            tally.covered, self._follow_up = None if _is_open(answer) else tally.totals, None
        with self.lock:
            tally.adopt(estimates=False)
        counted = tally.totals
        while True:
            with self.lock:
                totals, bill = tally.begin_bill() if tally.is_due(counted) else (counted, None)
            if not bill:
                self._leave_if_settled()
                return True
            if self._spool and bill.call == "report":
                yield from self._bill_or_spool(self._spool, totals, bill)
                continue
            answer = yield from self._send_bill(bill)
            if instead := self._record_instead(totals, answer):
                totals, record = instead
                answer = yield from self._ask(self._call_for(record))
            with self.lock:
                if tally.is_due(totals):
                    if answer.status in UNDECIDED and not is_last_try:
                        self._delay(tally.bill(totals), answer)
                        return False
                    self._conclude(totals, answer)

    def _send_bill(self, bill: Bill, at_most: float = math.inf) -> Steps[Answer]:
        if self.tally.takes_back:
            release = BUILD.release(self.workspace, self.key)
            answer = yield from self.resender.steps(release, at_most, None, self._tracing)
            if answer.status in UNDECIDED:
                return answer
            self.tally.takes_back = False
        return (yield from self._ask(self._call_for(bill), at_most))

    def _bill_or_spool(self, spool: Spool, totals: Amounts, bill: Bill) -> Steps[None]:
        if not self.unchecked:
            background().start(self._guard(totals, time.monotonic()), self.send, GUARD_SECONDS)
            answer = yield from self._send_bill(bill, SPOOLED_BILL_SECONDS)
            if self.log.lowered_to and was_released(answer):
                # The spool of a client that has closed would keep it, on a healthy cluster too.
                record = replace(bill, call="record", key=record_key(self.key))
                answer = yield from self._send_bill(record, SPOOLED_BILL_SECONDS)
            with self.lock:
                if answer and self.tally.is_due(totals):
                    self._conclude(totals, answer)
                    spool.drop(self.key)
                    spool.allowance.give_back(self.key)
        with self.lock:
            if self.tally.is_due(totals):
                self._leave_to_spool(spool, self.tally.totals)

    def _bill_for(self, totals: Amounts) -> Bill:
        bill = self.tally.bill(totals)
        return replace(bill, call="record", key=record_key(self.key)) if self.unchecked else bill

    def _leave_to_spool(self, spool: Spool, totals: Amounts) -> None:
        bill = self._bill_for(totals)
        if self.unchecked:
            # Work that goes on takes from the cap anew.
            spool.allowance.resize(self.key, totals)
            self.room.size = totals
        elif self.tally.has_ended:
            spool.allowance.lower_to(self.key, totals)
        spool.take_over(self._kept(totals), bill)
        if any(totals.values()):
            self.log.lines[bill.key] = self.log.unanswered(bill)
        self.tally.covered, self.is_spooled, self._spooled = totals, True, None
        self.settlement = Answer("unknown", bill.key, "the spool has the bill, and will settle it")

    def _guard(self, totals: Amounts, sent_at: float) -> Steps[None]:
        yield sent_at + GUARD_SECONDS - time.monotonic()
        self._keep_unless_safe(totals)

    def _keep_unless_safe(self, totals: Amounts) -> None:
        with self.lock:
            if not self.tally.is_safe(totals) and self._spooled != self.tally.totals:
                self._keep_running(self.tally.totals)

    def _keep_running(self, totals: Amounts) -> bool:
        self._spooled, kept = totals, replace(self._kept(totals), running=True)
        return bool(self._spool and self._spool.keep(kept))

    def _kept(self, totals: Amounts) -> KeptBill:
        began_at = self._reserve.body["first_sent_at"]
        releases = self.unchecked or self.tally.releases or self.tally.takes_back
        return KeptBill(self.workspace, self.key, totals, began_at, releases, **self.log.details)

    def due(self) -> list[Bill]:
        with self.lock:
            return self.tally.due()

    def give_up(self, why: str) -> None:
        """Logs all that is counted and not known to be billed."""
        with self.lock:
            self.tally.adopt(estimates=True)
            for bill in self.due():
                if self._spool and bill.call == "report":
                    self._leave_to_spool(self._spool, self.tally.totals)
                else:
                    self._conclude(self.tally.next_totals(), Answer("unknown", bill.key, why))
            self._follow_up = None
            self._leave_if_settled()

    def heard(self, op: str, answer: Answer, asked_at: float) -> None:
        with self.lock:
            self.log.heard(op, answer)
            self.tally.heard(answer, asked_at)
            if self._spool and self._spooled and self.tally.is_safe(self._spooled):
                self._spool.drop(self.key)
                self._spooled = None

    def _leave_if_settled(self) -> None:
        with self.lock:
            if not (self._follow_up or self.due()) and (self.tally.has_ended or not self._is_kept):
                unsettled.discard(self)
                _following_up.discard(self)

    def _keep(self, look_at: float) -> Steps[None]:
        """Reports and extends until the work ends."""
        tally = self.tally
        while not tally.has_ended:
            yield look_at - time.monotonic()
            if tally.has_ended:
                break
            now = time.monotonic()
            if self.may_be_dropped:
                collect_if_quiet(now - self._ran_at)
            with self.lock:
                bills = (
                    not self.unchecked and tally.totals != self._reported and tally.bills_at_once()
                )
                if self.unchecked:
                    self._keep_unless_safe(tally.totals)
                elif not bills:
                    self._report_or_extend(now)
            if bills:
                yield from self._resend()
                self._extend_at = math.inf
            extend_at = self._extend_at if self._extend_at > now else now + self._ttl / 3
            look_at = min(now + REPORT_SECONDS, extend_at)
        yield from self._extend_until_settled()

    def _extend_until_settled(self) -> Steps[None]:
        """The final report may wait at a silent node for longer than the hold has left."""

        def is_wanted() -> bool:
            return self.settlement is None and not self.tally.releases

        extend_at, seconds = self._extend_at, self._extension_seconds
        while is_wanted() and extend_at < math.inf:
            if time.monotonic() >= extend_at:
                extend_at = time.monotonic() + seconds
                yield from self.resender.steps(self._extension(), seconds, is_wanted, self._tracing)
            yield min(extend_at - time.monotonic(), REPORT_SECONDS)

    def _report_or_extend(self, now: float) -> None:
        """Newer totals wait for no answer, which may be lost. Their report replaces that call."""
        tally, totals = self.tally, self.tally.for_report()
        if self._asked_at is None:
            is_needed = totals != self._reported or now >= self._extend_at
        else:
            is_needed = totals != self._asked and now - self._asked_at > REPORT_SECONDS / 2
        self._owes_extension = not is_needed and now >= self._extend_at
        if is_needed:
            self._asked_at, self._asked = now, tally.begin_report()
            background().start(self._keep_open(self._asked, now), self.send)
            if self._spool:
                background().start(self._guard(tally.totals, now), self.send)

    def _keep_open(self, totals: Amounts, now: float) -> Steps[None]:
        def is_wanted() -> bool:
            return self._asked_at == now and not self.tally.has_ended

        while True:
            call = self._extension() if totals == self._reported else self._report(totals)
            status = (yield from self._ask(call, self._extension_seconds, is_wanted)).status
            if not (status in UNDECIDED and self._owes_extension and is_wanted()):
                break
            self._owes_extension = False
        if self._asked_at == now:
            self._asked_at = None
            if status not in UNDECIDED:
                has_ended = status in ("expired", "conflict")
                self._reported = totals
                self._extend_at = math.inf if has_ended else now + self._ttl / 3

    def _resend(self) -> Steps[None]:
        deadline = time.monotonic() + (self._ttl if self._follow_up else _RESEND_SECONDS)
        while not (yield from self.settle()):
            if time.monotonic() > deadline:
                return self.give_up("no answer came in an hour")
            yield _RESEND_PAUSE_SECONDS

    def _ask(
        self, call: Call, at_most: float = math.inf, is_wanted: Callable[[], bool] | None = None
    ) -> Steps[Answer]:
        """Leaves out of a report or record each meter that has lost its limit."""
        asked_at = time.time()
        answer = yield from self.resender.steps(call, at_most, is_wanted, self._tracing)
        if answer.meter and call.op != "reserve":
            # A report must name every meter, and a record only those with a limit.
            rest = call.body["amounts"] | {answer.meter: 0}
            if call.op == "record":
                del rest[answer.meter]
            if any(rest.values()) and rest != call.body["amounts"]:
                capped = Call(call.op, call.method, (), call.body | {"amounts": rest})
                return (yield from self._ask(capped, at_most, is_wanted))
        self.heard(call.op, answer, asked_at)
        return answer

    def _extension(self) -> Call:
        return BUILD.extend(self.workspace, self.key, self._ttl)

    def _report(self, totals: Amounts) -> Call:
        return BUILD.report(self.workspace, self.key, totals, ttl=self._ttl)

    def _call_for(self, bill: Bill) -> Call:
        options: dict[str, Any] = {"include_usage": self._reserve.body.get("include_usage", False)}
        if self.tally.releases:
            return BUILD.release(self.workspace, self.key, **options)
        options["first_sent_at"] = datetime.fromisoformat(str(bill.first_sent_at))
        if bill.call == "record":
            return BUILD.record(
                self.workspace, bill.amounts, key=bill.key, **options, **self.log.details
            )
        return BUILD.report(self.workspace, self.key, bill.amounts, final=True, **options)

    def _record_instead(self, totals: Amounts, answer: Answer) -> tuple[Amounts, Bill] | None:
        """If the hold is gone. A restore may yet bring it back, so each try asks the hold first."""
        if answer.status not in ("not_found", "conflict") or answer.key != self.key:
            return None
        with self.lock:
            # A restored cluster may lack the hold. But a try that timed out may be in its backup.
            self._is_gone |= was_released(answer) if answer.hold else not self.delayed
            if self.tally.releases or not self._is_gone or not self.tally.is_due(totals):
                return None
            return self.tally.begin_record(totals)

    def _delay(self, bill: Bill, answer: Answer) -> None:
        """Logs it at once, since a process can end unannounced, as a task queue's workers do."""
        bills = self.due() if self.tally.has_ended else self.delayed or [bill]
        for each in bills:
            if each not in self.delayed and any(each.amounts.values()):
                LOG.warning("resending work that may be unbilled: %r, after %r", each, answer)
        self.delayed = bills
        message = f"the bill is resent for an hour or until the client closes: {answer.message}"
        self.settlement = Answer("unknown", bill.key, message)

    def _conclude(self, totals: Amounts, answer: Answer) -> None:
        if answer.status in UNDECIDED:
            answer = Answer("unknown", answer.key, answer.message)
            if not self.tally.releases:
                bill = self.tally.bill(totals)
                self.log.lines[bill.key] = self.log.unanswered(bill)
        self.delayed, self.settlement, self.usage = [], answer, answer.usage
        if lost := self.tally.conclude(totals, answer):
            self._gave_up_on(lost, "a meter had lost its limit" if answer else repr(answer))

    def _gave_up_on(self, bill: Bill, cause: str) -> None:
        self.unbilled.append(bill)
        LOG.error("gave up on work that may be unbilled: %r, after %s", bill, cause)


def _is_open(reserved: Answer) -> bool:
    """A replayed reservation is `allowed` even if its hold has ended, so check both."""
    return reserved.allowed and reserved.hold == "open"


def _as_of(reserved: Answer, later: Answer) -> Answer:
    if later or later.status == "expired":
        return replace(reserved, hold="open" if later else "expired")
    # `busy` would say that nothing is held.
    return replace(later, status="unknown") if later.status in UNDECIDED else later
