"""What a scope's work has used, and the calls that bill it, one at a time."""

import hashlib
import threading
import uuid
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from typing import Literal

from tallyhall._answers import Amounts, Answer, Bill
from tallyhall._call import Call
from tallyhall._calls import CallBuilder
from tallyhall._scope_log import ScopeLog

RECORD_PREFIX = "record:"
_CALLS = CallBuilder()


def record_key(key: str) -> str:
    """The key under which work is recorded once the hold of `key` has ended."""
    return RECORD_PREFIX + hashlib.sha256(key.encode()).hexdigest()


@dataclass(frozen=True)
class _Books:
    """`call` makes `bill`, less any meter that has lost its limit.

    Each record's key is derived from `last_key`, which is None until the hold's own bill is made.
    """

    billed: Amounts
    last_key: str | None = None
    bill: Bill | None = None
    call: Call | None = None


class Tally:
    """Each change is one assignment, so a signal that ends one sender leaves it whole for the next.

    Two may send the same call at once. Only the first answer counts.
    """

    def __init__(self, reserve: Call, *, releases_unused: bool) -> None:
        self.workspace: str = reserve.body["workspace"]
        self.key: str = reserve.body["key"]
        self.reserved: Amounts = reserve.body["amounts"]
        self.used: Amounts = {}
        self.log = ScopeLog(self.workspace, self.reserved)
        self.has_begun = False
        self.succeeded: bool | None = None
        # Reentrant, since the garbage collector can end a generator's scope on any thread.
        self.lock = threading.RLock()
        self._releases_unused = releases_unused
        self._include_usage: bool = reserve.body.get("include_usage", False)
        self._books = _Books({})
        self._rest_key: str | None = None

    @property
    def under_way(self) -> Call | None:
        return self._books.call

    def next_bill(self) -> Bill | None:
        """What `next_call` makes, if that is any work."""
        with self.lock:
            self.next_call()
            bill = self._books.bill
            return bill if bill and any(bill.amounts.values()) else None

    def log_lines(self) -> list[str]:
        """Later work gets its key now, beyond any that a call under way may take."""
        with self.lock:
            if self.succeeded is not None:
                self.next_call()
            last_key, rest = self._books.last_key, self._rest(self._due())
            if last_key is not None:
                self._rest_key = self._rest_key or record_key(record_key(record_key(last_key)))
                if any(rest.values()):
                    self._log_call(self._new_bill("record", self._rest_key, rest))
            return self.log.lines()

    def set_aside(self, work: Amounts) -> Bill:
        """A bill that is never sent, under a key that no call of this scope can take."""
        with self.lock:
            bill = self._new_bill("record", str(uuid.uuid4()), work)
            self._log_call(bill)
            return bill

    def owes(self) -> bool:
        return self.under_way is not None or any(self._rest(self._due()).values())

    def next_call(self) -> Call | None:
        """The call under way, or else one for all that is due now."""
        with self.lock:
            books, due = self._books, self._due()
            if books.call:
                return books.call
            if books.last_key is None and (self.has_begun or self._releases_unused):
                self._begin(self._new_bill("commit", self.key, due), due)
            elif books.last_key is not None and self.owes():
                key, self._rest_key = self._rest_key or record_key(books.last_key), None
                self._begin(self._new_bill("record", key, self._rest(due)), due)
            return self.under_way

    def conclude(self, call: Call, answer: Answer) -> Bill | None:
        """Takes a call's last answer, after which another may be under way. Gives what is lost."""
        with self.lock:
            books = self._books
            if books.call is not call or not (bill := books.bill):
                return None
            sent = call.body.get("amounts", {})
            if call.op == "commit" and _finds_hold_gone(answer):
                self.log.found_hold_gone(call)
                record = self._new_bill("record", record_key(bill.key), bill.amounts)
                if finds_hold_missing(answer):
                    # A restore may have lost the key of an earlier try, and kept its usage.
                    record = replace(record, first_sent_at=bill.first_sent_at)
                self._begin(record, books.billed)
                return None
            if call.op == "record" and (capped := _without_uncapped_meter(sent, answer)):
                # Under the same key, so that at most one of the two is ever billed.
                self._books = replace(books, call=self._log_call(replace(bill, amounts=capped)))
                return None
            self.log.answered(call, answer)
            if answer:
                left_out = {meter: n for meter, n in bill.amounts.items() if meter not in sent}
                bill = self._new_bill("record", record_key(bill.key), left_out)
            is_lost = any(bill.amounts.values())
            last_key = books.last_key
            if is_lost:
                # Whoever makes that bill later needs its key, or a commit's record key.
                last_key = record_key(bill.key) if bill.call == "commit" else bill.key
            self._books = _Books(books.billed, last_key)
            return bill if is_lost else None

    def _new_bill(self, call: Literal["commit", "record"], key: str, amounts: Amounts) -> Bill:
        return Bill(call, self.workspace, key, amounts, datetime.now(UTC).isoformat())

    def _begin(self, bill: Bill, billed: Amounts) -> None:
        self._books = _Books(billed, bill.key, bill, self._log_call(bill))

    def _log_call(self, bill: Bill) -> Call:
        call = self._call_for(bill)
        self.log.sent(call)
        return call

    def _call_for(self, bill: Bill) -> Call:
        usage, sent = self._include_usage, datetime.fromisoformat(str(bill.first_sent_at))
        if bill.call == "record":
            return _CALLS.record(
                bill.workspace, bill.amounts, key=bill.key, include_usage=usage, first_sent_at=sent
            )
        if bill.amounts:
            return _CALLS.commit(
                bill.workspace, bill.key, bill.amounts, include_usage=usage, first_sent_at=sent
            )
        return _CALLS.release(bill.workspace, bill.key, include_usage=usage)

    def _due(self) -> Amounts:
        """Empty if the hold is to be released."""
        if used := self.used:
            return {meter: used.get(meter, 0) for meter in self.reserved}
        return self.reserved if self.succeeded else {}

    def _rest(self, due: Amounts) -> Amounts:
        billed = self._books.billed
        return {meter: amount - billed.get(meter, 0) for meter, amount in due.items()}


def finds_hold_missing(answer: Answer) -> bool:
    """A restored cluster may lack the hold, and may since have voided or denied its key."""
    return answer.status == "not_found" or (answer.status == "conflict" and not answer.hold)


def _finds_hold_gone(answer: Answer) -> bool:
    is_released = answer.status == "conflict" and answer.hold == "released"
    return is_released or answer.status == "expired" or finds_hold_missing(answer)


def _without_uncapped_meter(amounts: Amounts, answer: Answer) -> Amounts:
    """The message of `no_limit` ends with the meter's name. Empty if that leaves no work."""
    uncapped = (answer.message or "").rpartition(" ")[2]
    if answer.status != "no_limit" or uncapped not in amounts:
        return {}
    capped = {meter: amount for meter, amount in amounts.items() if meter != uncapped}
    return capped if any(capped.values()) else {}
