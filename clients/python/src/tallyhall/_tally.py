"""What a scope's work has used, and which bill is due for it. The scope's lock guards it."""

import time
import uuid
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta

from tallyhall._answers import MAX_AMOUNT, Amounts, Answer, Bill
from tallyhall._prices import Prices, priced
from tallyhall._scope_log import ScopeLog, billed_by, record_key, was_released

# The cluster may forget a key a day after its hold ends, and a bill is resent for an hour.
KEY_SECONDS = 23 * 3_600


@dataclass(frozen=True)
class CallShare:
    """What one call of a model adds to its scope."""

    counted: Amounts
    estimated: Amounts
    # The part of the estimate that its usage cannot fall below.
    least: Amounts


class Tally:
    """The bill is a final report. Once the hold is gone or its key is old, the rest is recorded."""

    def __init__(self, log: ScopeLog, prices: Prices | None = None) -> None:
        self._log, self._prices = log, prices
        self.exact: Amounts = dict.fromkeys(log.reserved, 0)
        # The caller's estimates are totals. Those of models' calls come on top.
        self._estimates: Amounts = {}
        self._of_calls: Amounts = {}
        self._least_of_calls: Amounts = {}
        # What a bill carries: the exact totals, and no less than an earlier bill did.
        self.totals: Amounts = self.exact
        self._adopted: Amounts = self.exact
        self._has_estimated = self._hold_has_ended = False
        # How often estimates have gone into a bill.
        self.adoptions = 0
        # Whether the hold must be released first, since its reports are above the bill.
        self.takes_back = False
        self.counts = self.has_ended = self.releases = False
        # The totals that have been billed or given up on. None while an open hold needs its bill.
        self.covered: Amounts | None = self.totals
        # The highest totals that a report has carried, and that the cluster is known to have.
        self.sent: Amounts = self.totals
        self._stored: Amounts = self.totals
        self._seen_open_at = time.time()
        # The totals of a record that is under way. Its key can take no others.
        self._pinned: Amounts | None = None
        self._next_record_key = self._key_after_pinned = self._first_sent_at = ""

    def heard(self, answer: Answer, asked_at: float) -> None:
        """The machine may have been suspended since `asked_at`, with the answer unread."""
        if answer.hold == "open" or answer.status == "extended":
            self._seen_open_at = max(self._seen_open_at, asked_at)
        elif answer.hold or answer.status in ("expired", "not_found"):
            self._hold_has_ended = True
        if answer.status == "reported":
            self._stored = highest(self._stored, answer.amounts)
        elif was_released(answer):
            self._stored = dict.fromkeys(self.totals, 0)

    def count(self, totals: Amounts, *, keeps_estimates: bool = False) -> None:
        """Exact totals, which never fall."""
        self._check(totals)
        self._set_exact(highest(self.exact, totals))
        if self._has_estimated and not keeps_estimates:
            self._estimates, self._of_calls, self._least_of_calls = (
                {meter: n for meter, n in each.items() if meter not in totals}
                for each in (self._estimates, self._of_calls, self._least_of_calls)
            )

    def estimate(self, totals: Amounts) -> None:
        self._check(totals)
        self._estimates = {**self._estimates, **totals}
        self.counts = self._has_estimated = True

    def revise(self, old: CallShare, new: CallShare) -> None:
        exact = _replacing(self.exact, old.counted, new.counted)
        of_calls = _replacing(self._of_calls, old.estimated, new.estimated)
        self._check({m: exact.get(m, 0) + of_calls.get(m, 0) for m in {*new.counted, *of_calls}})
        self._least_of_calls = _replacing(self._least_of_calls, old.least, new.least)
        self._of_calls, self._has_estimated = of_calls, True
        self._set_exact(exact)

    def _set_exact(self, totals: Amounts) -> None:
        self.exact, self.counts = priced(self._prices, totals), True
        self.totals = highest(self.exact, self._adopted)

    def estimated(self) -> Amounts:
        if not self._has_estimated:
            return self.totals
        return self._with(highest(self.exact, self._estimates), self._of_calls)

    def _with(self, totals: Amounts, more: Amounts) -> Amounts:
        return highest(priced(self._prices, _replacing(totals, {}, more)), self._adopted)

    def adopt(self, *, estimates: bool) -> None:
        """For a bill, which nothing can lower. So estimates wait until no usage can come."""
        self.totals = self._adopted = self.estimated() if estimates else self.totals
        self.adoptions += estimates

    def may_get_usage(self) -> bool:
        """Whether it has estimates, and an open hold on which a usage could replace them."""
        return self._has_estimated and self._can_take_back()

    def _can_take_back(self) -> bool:
        return self.covered is None and not (self.has_ended or self._hold_has_ended)

    def for_report(self) -> Amounts:
        """An open hold may expire, so it gets no more than any usage will be."""
        return self._with(self.exact, self._least_of_calls) if self.may_get_usage() else self.totals

    def begin_report(self) -> Amounts:
        totals = self.for_report()
        self.sent = highest(self.sent, totals)
        return totals

    def _check(self, totals: Amounts) -> None:
        if self.has_ended:
            raise RuntimeError("the reservation is already settled")
        for meter, total in totals.items():
            if meter not in self.totals:
                raise ValueError(f"{meter} was not reserved")
            if total > MAX_AMOUNT:
                raise ValueError(f"the total used must be at most {MAX_AMOUNT}, not {total}")
        if self._prices:
            if self._prices.meter in totals:
                raise ValueError(f"{self._prices.meter} follows from the prices")
            self._prices.cost(highest(self.estimated(), totals))

    def end(self, *, succeeded: bool) -> None:
        self.adopt(estimates=True)
        self.takes_back = self._can_take_back() and any(beyond(self.sent, self.totals).values())
        if self.takes_back:
            self._log.lowered_to = self.totals
        if succeeded and not self.counts:
            self.totals = self.exact = dict(self._log.reserved)
        self.releases = not (succeeded or self.counts)
        self.has_ended = True

    def is_due(self, totals: Amounts) -> bool:
        return self.covered is None or any(beyond(totals, self.covered).values())

    def is_safe(self, totals: Amounts) -> bool:
        """Whether these totals would be billed even if the process were killed."""
        return not any(beyond(totals, highest(self._stored, self.covered or {})).values())

    def bills_at_once(self) -> bool:
        """Whether new work needs a bill, since a running report could not keep it safe."""
        return bool(self._next_record_key or self._pinned) or self._key_is_old()

    def next_totals(self) -> Amounts:
        """Those of the next bill. It leaves an old key, unless a report on that is in doubt."""
        if self._key_is_old() and not (self._next_record_key or self._pinned):
            known = highest(self._stored, self.covered or {})
            is_in_doubt = any(beyond(self.sent, known).values())
            if not is_in_doubt and any(beyond(self.totals, known).values()):
                self.covered, self._next_record_key, self._first_sent_at = known, _new_key(), ""
        return self._pinned or self.totals

    def due(self) -> list[Bill]:
        if not self.is_due(totals := self.next_totals()):
            return []
        bill, rest = self.bill(totals), beyond(self.totals, totals)
        if not any(rest.values()):
            return [bill]
        return [bill, replace(bill, call="record", key=self._key_after_pinned, amounts=rest)]

    def begin_bill(self) -> tuple[Amounts, Bill | None]:
        if not self.is_due(totals := self.next_totals()):
            return totals, None
        if self._next_record_key:
            return self.begin_record(totals)
        self.sent = highest(self.sent, totals)
        return totals, self.bill(totals)

    def begin_record(self, totals: Amounts) -> tuple[Amounts, Bill]:
        if not self._pinned:
            self._pinned, self._key_after_pinned = totals, _new_key()
        key = self._next_record_key or record_key(self._log.key)
        return self._pinned, replace(self.bill(self._pinned), call="record", key=key)

    def bill(self, totals: Amounts) -> Bill:
        log = self._log
        if not self._first_sent_at:
            at = datetime.fromtimestamp(time.time(), UTC)
            # After a long suspension, the key may have been billed at its expiry and forgotten.
            may_be_billed = self.counts and not self._next_record_key
            if may_be_billed and log.expires_at and at - log.expires_at > timedelta(hours=1):
                at = log.expires_at
            self._first_sent_at = at.isoformat()
        report = Bill("report", log.workspace, log.key, totals, self._first_sent_at, **log.details)
        if self._next_record_key and self.covered:
            rest = beyond(totals, self.covered)
            return replace(report, call="record", key=self._next_record_key, amounts=rest)
        return report

    def conclude(self, totals: Amounts, answer: Answer) -> Bill | None:
        """Gives the bill for whatever was not billed."""
        bill, self.covered = self.bill(totals), totals
        rest = {m: n for m, n in beyond(bill.amounts, billed_by(answer)).items() if n}
        if answer and answer.key != self._log.key:
            bill = replace(bill, call="record", key=_new_key(), amounts=rest)
        if self._pinned or self._next_record_key:
            self._next_record_key = self._key_after_pinned if self._pinned else _new_key()
            self._pinned, self._first_sent_at = None, ""
        return bill if rest else None

    def _key_is_old(self) -> bool:
        """By the wall clock, which also runs while the machine is suspended."""
        return self.counts and time.time() - self._seen_open_at > KEY_SECONDS


def _new_key() -> str:
    return str(uuid.uuid4())


def highest(totals: Amounts, others: Amounts) -> Amounts:
    return {meter: max(total, others.get(meter, 0)) for meter, total in totals.items()}


def _replacing(sums: Amounts, old: Amounts, new: Amounts) -> Amounts:
    return {m: max(0, sums.get(m, 0) + new.get(m, 0) - old.get(m, 0)) for m in {**sums, **new}}


def beyond(totals: Amounts, known: Amounts) -> Amounts:
    return {meter: max(0, total - known.get(meter, 0)) for meter, total in totals.items()}
