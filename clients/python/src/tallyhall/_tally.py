"""What a scope's work has used, and which bill is due for it. The scope's lock guards it."""

import hashlib
import uuid
from dataclasses import replace
from datetime import UTC, datetime, timedelta

from tallyhall._answers import Amounts, Answer, Bill

RECORD_PREFIX = "record:"


def record_key(key: str) -> str:
    """The key under which work is recorded if the hold of `key` was released or is missing."""
    return RECORD_PREFIX + hashlib.sha256(key.encode()).hexdigest()


class Tally:
    """The bill is a final report. If the hold is gone, a record stands in for it."""

    def __init__(self, workspace: str, key: str, reserved: Amounts) -> None:
        self.workspace, self.key, self.reserved = workspace, key, reserved
        # Empty unless the work counts.
        self.used: Amounts = {}
        # What a resumed hold's last user had reported.
        self.earlier: Amounts = dict.fromkeys(reserved, 0)
        self.succeeded: bool | None = None
        self.expires_at: datetime | None = None
        self.is_gone = False
        # The totals that have been billed or given up on, and those that records have billed.
        self._covered: Amounts | None = None
        self._recorded: Amounts = {}
        self._record_key = self._first_sent_at = ""

    def totals(self) -> Amounts:
        used, earlier = self.used, self.earlier
        if self.succeeded and not used:
            return {meter: max(held, earlier[meter]) for meter, held in self.reserved.items()}
        return {meter: earlier[meter] + used.get(meter, 0) for meter in self.reserved}

    def is_due(self, totals: Amounts) -> bool:
        return self._covered is None or any(n > self._covered[m] for m, n in totals.items())

    def bill(self) -> Bill:
        if not self._first_sent_at:
            at = datetime.now(UTC)
            # After a long suspension, the key may have been billed at its expiry and forgotten.
            if self.used and self.expires_at and at - self.expires_at > timedelta(hours=1):
                at = self.expires_at
            self._first_sent_at = at.isoformat()
        return Bill("report", self.workspace, self.key, self.totals(), self._first_sent_at)

    def to_send(self, bill: Bill) -> Bill:
        if not self.is_gone:
            return bill
        rest = {meter: n - self._recorded.get(meter, 0) for meter, n in bill.amounts.items()}
        return replace(
            bill, call="record", key=self._record_key or record_key(self.key), amounts=rest
        )

    def to_log(self, bill: Bill) -> Bill:
        """A hold that seemed missing may come back with a restore, so it must be asked first."""
        return self.to_send(bill) if self._recorded else bill

    def conclude(self, bill: Bill, billed: Amounts) -> Bill | None:
        """Gives the bill for whatever was not billed."""
        self._covered, lost = bill.amounts, self.to_log(bill)
        rest = {m: n for m, n in lost.amounts.items() if n > billed.get(m, 0)}
        if self.is_gone and (billed or self._recorded):
            self._recorded, self._record_key = bill.amounts, str(uuid.uuid4())
        if self.is_gone and billed:
            lost = replace(bill, call="record", key=str(uuid.uuid4()), amounts=rest)
        return lost if rest else None

    def extended(self, answer: Answer) -> None:
        if answer.expires_at and self.expires_at:
            self.expires_at = max(self.expires_at, answer.expires_at)

    def releases(self) -> bool:
        has_work = self.used or self.is_gone or any(self.earlier.values())
        return self.succeeded is False and not has_work


def without_uncapped_meter(bill: Bill, answer: Answer) -> Bill | None:
    """After `no_limit`, if other meters have work. A report must still name them all."""
    capped = {meter: n for meter, n in bill.amounts.items() if meter != answer.meter}
    if bill.call == "report":
        capped = dict.fromkeys(bill.amounts, 0) | capped
    is_worth_sending = capped != bill.amounts and any(capped.values())
    return replace(bill, amounts=capped) if is_worth_sending else None
