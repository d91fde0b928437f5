"""What a scope's work has used, and which bills are due for it. The scope's lock guards it."""

import hashlib
import uuid
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Literal

from tallyhall._answers import Amounts, Answer, Bill
from tallyhall._scope_log import ScopeLog

RECORD_PREFIX = "record:"


def record_key(key: str) -> str:
    """The key under which work is recorded if the hold of `key` was released or is missing."""
    return RECORD_PREFIX + hashlib.sha256(key.encode()).hexdigest()


class Tally:
    """The bill is a final report. Once the hold is found gone, the bills are records."""

    def __init__(self, workspace: str, key: str, reserved: Amounts) -> None:
        self.workspace, self.key, self.reserved = workspace, key, reserved
        # Empty unless the work counts.
        self.used: Amounts = {}
        # What a resumed hold's last user had reported.
        self.earlier: Amounts = dict.fromkeys(reserved, 0)
        self.succeeded: bool | None = None
        self.expires_at: datetime | None = None
        self.is_recorded = False
        self.log = ScopeLog()
        # The totals that have been billed or given up on, or that `_records` will bill.
        self._covered: Amounts | None = None
        self._records: list[Bill] = []
        self._first_sent_at: str | None = None

    def totals(self) -> Amounts:
        used, earlier = self.used, self.earlier
        if self.succeeded and not used:
            return {meter: max(held, earlier[meter]) for meter, held in self.reserved.items()}
        return {meter: earlier[meter] + used.get(meter, 0) for meter in self.reserved}

    def owes(self) -> bool:
        return bool(self._records) or self.totals() != self._covered

    def due(self) -> list[Bill]:
        totals = self.totals()
        if totals != self._covered:
            if not self.is_recorded:
                return [self._bill("report", self.key, totals)]
            rest = {meter: n - (self._covered or {})[meter] for meter, n in totals.items()}
            self._record(str(uuid.uuid4()), rest, totals)
        return self._records

    def is_due(self, bill: Bill) -> bool:
        if self.is_recorded or bill.call == "record":
            return bill in self._records
        return self._covered is None or any(n > self._covered[m] for m, n in bill.amounts.items())

    def turn_to_records(self, bill: Bill, answer: Answer, *, if_missing: bool) -> bool:
        """True if the answer says that the hold is gone, and with it all that was reported."""
        # A restored cluster may lack the hold, and may since have voided or denied its key.
        is_missing = answer.status in ("not_found", "conflict") and not answer.hold
        is_gone = answer.hold == "released" or (is_missing and if_missing)
        if bill.call != "report" or not is_gone or self.releases():
            return False
        self._record(record_key(self.key), bill.amounts, bill.amounts)
        self.is_recorded = True
        self.log.released(replace(bill, amounts=self.reserved))
        return True

    def conclude(self, bill: Bill, billed: Amounts) -> Bill | None:
        """Gives the bill for whatever was not billed."""
        if bill.call == "record":
            self._records = [each for each in self._records if each != bill]
        else:
            self._covered = bill.amounts
        rest = {m: n for m, n in bill.amounts.items() if n > billed.get(m, 0)}
        if rest and billed and bill.call == "record":
            return replace(bill, key=str(uuid.uuid4()), amounts=rest)
        return self.for_caller(bill) if rest else None

    def for_caller(self, bill: Bill) -> Bill:
        """A hold that seemed missing may come back with a restore, so it must be asked first."""
        is_first_record = bill.key == record_key(self.key)
        return replace(bill, call="report", key=self.key) if is_first_record else bill

    def extended(self, answer: Answer) -> None:
        if answer.expires_at and self.expires_at:
            self.expires_at = max(self.expires_at, answer.expires_at)

    def releases(self) -> bool:
        has_work = self.used or self.is_recorded or any(self.earlier.values())
        return self.succeeded is False and not has_work

    def _record(self, key: str, amounts: Amounts, totals: Amounts) -> None:
        self._records, self._covered = [*self._records, self._bill("record", key, amounts)], totals

    def _bill(self, call: Literal["report", "record"], key: str, amounts: Amounts) -> Bill:
        if self._first_sent_at is None:
            at = datetime.now(UTC)
            # After a long suspension, the key may have been billed at its expiry and forgotten.
            if self.used and self.expires_at and at - self.expires_at > timedelta(hours=1):
                at = self.expires_at
            self._first_sent_at = at.isoformat()
        return Bill(call, self.workspace, key, amounts, self._first_sent_at)


def without_uncapped_meter(bill: Bill, answer: Answer) -> Bill | None:
    """After `no_limit`, if other meters have work. A report must still name them all."""
    capped = {meter: n for meter, n in bill.amounts.items() if meter != answer.meter}
    if bill.call == "report":
        capped = dict.fromkeys(bill.amounts, 0) | capped
    is_worth_sending = capped != bill.amounts and any(capped.values())
    return replace(bill, amounts=capped) if is_worth_sending else None
