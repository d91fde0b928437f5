"""What the work inside a scoped reservation sees of its hold."""

import os
import time
from collections.abc import Coroutine
from datetime import datetime
from typing import Any, Generic

from tallyhall import _exit
from tallyhall._answers import MAX_AMOUNT, Answer, Refused, Usage
from tallyhall._calls import Calls, Result
from tallyhall._scope import REPORT_SECONDS, Scope
from tallyhall._threads import are_green

Awaited = Coroutine[Any, Any, Answer]


class _Hold(Generic[Result]):
    def __init__(self, calls: Calls[Result], scope: Scope) -> None:
        self._calls, self._scope = calls, scope
        self._yield_at = time.monotonic() + REPORT_SECONDS

    @property
    def key(self) -> str:
        return self._scope.log.key

    @property
    def unchecked(self) -> bool:
        """Whether the work runs without a decision. Its bill is then under `record_key(key)`."""
        return self._scope.unchecked

    @property
    def decided_at(self) -> datetime | None:
        """Names the period of the last bill: the hold's admission, unless the work outlasted it."""
        with self._scope.lock:
            times = [line["decided_at"] for line in self._scope.log.lines.values()]
        return times[-1] if times else self._scope.log.admitted_at

    @property
    def log_lines(self) -> list[str]:
        """After the block: lines of JSON, to keep for `tallyhall restore --work`."""
        with self._scope.lock:
            return self._scope.log.text([] if self._scope.tally.releases else self._scope.due())

    @property
    def expires_at(self) -> datetime | None:
        return self._scope.log.expires_at

    @property
    def settlement(self) -> Answer | None:
        """After the block: the final report or the record, with any `shortfall`, or the release."""
        return self._scope.settlement

    @property
    def usage(self) -> list[Usage] | None:
        """With `include_usage`: as read after the reserve, and then after the settlement."""
        return self._scope.usage

    def use(self, meter: str, amount: int) -> None:
        """Adds to the bill. The total is reported within a second, in the background.

        If the work must stop, it raises `Refused` after adding.
        """
        scope, tally = self._scope, self._scope.tally
        if scope.pid != os.getpid():
            raise RuntimeError("the reservation belongs to the process that made it")
        if meter not in tally.totals:
            raise ValueError(f"{meter} was not reserved")
        if type(amount) is not int or amount < 0:
            raise ValueError(f"amount must be a whole number from 0, not {amount!r}")
        with scope.lock:
            if tally.has_ended:
                raise RuntimeError("the reservation is already settled")
            if (total := tally.totals[meter] + amount) > MAX_AMOUNT:
                raise ValueError(f"the total used must be at most {MAX_AMOUNT}, not {total}")
            scope.still_working()
            tally.totals, tally.counts = {**tally.totals, meter: total}, True
            scope.make_room(tally.totals)
        _exit.after_use(scope, amount)
        if scope.stop:
            raise Refused(*scope.stop.args)
        # A green thread that only computes would keep the reports from being sent.
        if are_green() and time.monotonic() > self._yield_at:
            time.sleep(0.001)
            self._yield_at = time.monotonic() + 0.025

    def _count_from_zero(self) -> None:
        self.use(next(iter(self._scope.tally.totals)), 0)

    def _extended(self, answer: Answer) -> None:
        if answer.status != "extended":
            raise Refused("the hold was not extended", answer)
        self._scope.heard("extend", answer)

    def _check_settled(self, failure: BaseException | None) -> None:
        if not (answer := self.settlement) and not self._scope.is_spooled:
            if failure is None and answer is not None:
                raise Refused("the hold was not settled", answer)
            if failure is not None:
                failure.add_note(f"the hold was not settled: {answer!r}")


class Reservation(_Hold[Answer]):
    """An open hold, which extends itself and reports what `use` adds up.

    Without `use`, a block that succeeded is billed the whole hold, and one that raised nothing.
    In a generator that is dropped, the block ends when the collector closes it.
    """

    def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        if not self.unchecked:
            self._extended(self._calls.extend(self._scope.workspace, self.key, ttl))


class AsyncReservation(_Hold[Awaited]):
    """As `Reservation`. A task that is cancelled still settles."""

    async def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        if not self.unchecked:
            self._extended(await self._calls.extend(self._scope.workspace, self.key, ttl))
