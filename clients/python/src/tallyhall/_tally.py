"""What a scope's work has used, and which bill is due for it. The scope's lock guards it."""

import hashlib
import uuid
from dataclasses import replace
from datetime import UTC, datetime, timedelta

from tallyhall._answers import Amounts, Answer, Bill
from tallyhall._scope_log import ScopeLog, billed_by

RECORD_PREFIX = "record:"


def record_key(key: str) -> str:
    """The key under which work is recorded if the hold of `key` was released or is missing."""
    return RECORD_PREFIX + hashlib.sha256(key.encode()).hexdigest()


class Tally:
    """The bill is a final report. Once a record has stood in for one, the rest is recorded too."""

    def __init__(self, log: ScopeLog) -> None:
        self._log = log
        self.totals: Amounts = dict.fromkeys(log.reserved, 0)
        self.counts = self.has_ended = self.releases = False
        # The totals that have been billed or given up on. None while an open hold needs its bill.
        self.covered: Amounts | None = self.totals
        self.next_record_key = self._first_sent_at = ""

    def end(self, *, succeeded: bool) -> None:
        if succeeded and not self.counts:
            self.totals = {m: max(n, self._log.reserved[m]) for m, n in self.totals.items()}
        self.releases = not (succeeded or self.counts or any(self.totals.values()))
        self.has_ended = True

    def is_due(self, totals: Amounts) -> bool:
        return self.covered is None or any(_beyond(totals, self.covered).values())

    def bill(self, totals: Amounts) -> Bill:
        log = self._log
        if not self._first_sent_at:
            at = datetime.now(UTC)
            # After a long suspension, the key may have been billed at its expiry and forgotten.
            if self.counts and log.expires_at and at - log.expires_at > timedelta(hours=1):
                at = log.expires_at
            self._first_sent_at = at.isoformat()
        if self.next_record_key and self.covered:
            rest = _beyond(totals, self.covered)
            return Bill(
                "record",
                log.workspace,
                self.next_record_key,
                rest,
                self._first_sent_at,
                **log.details,
            )
        return Bill("report", log.workspace, log.key, totals, self._first_sent_at, **log.details)

    def conclude(self, totals: Amounts, answer: Answer) -> Bill | None:
        """Gives the bill for whatever was not billed."""
        bill, self.covered = self.bill(totals), totals
        rest = {m: n for m, n in _beyond(bill.amounts, billed_by(answer)).items() if n}
        if answer and answer.key != self._log.key:
            bill = replace(bill, call="record", key=str(uuid.uuid4()), amounts=rest)
        if bill.call == "record":
            self.next_record_key = str(uuid.uuid4())
        return bill if rest else None


def _beyond(totals: Amounts, known: Amounts) -> Amounts:
    return {meter: max(0, total - known.get(meter, 0)) for meter, total in totals.items()}
