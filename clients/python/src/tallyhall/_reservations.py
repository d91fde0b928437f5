"""What the work inside a scoped reservation sees of its hold."""

import os
import time
from collections.abc import AsyncIterable, Callable, Coroutine, Iterable
from datetime import datetime
from functools import partial
from typing import Any, Generic

from tallyhall import _exit
from tallyhall._answers import Amounts, Answer, Refused, Usage, check_amounts
from tallyhall._calls import Calls, Result
from tallyhall._scope import REPORT_SECONDS, Scope
from tallyhall._streams import AsyncStream, Chunk, Stream
from tallyhall._threads import are_green

Awaited = Coroutine[Any, Any, Answer]


class _Hold(Generic[Result]):
    def __init__(
        self,
        calls: Calls[Result],
        scope: Scope,
        settle: Callable[[Scope, BaseException | None], Any],
    ) -> None:
        self._calls, self._scope, self._settle = calls, scope, partial(settle, scope)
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

    @property
    def totals(self) -> Amounts:
        """The exact totals so far, with any money."""
        return dict(self._scope.tally.exact)

    @property
    def estimated(self) -> Amounts:
        """What would be billed if the work ended now."""
        return dict(self._scope.tally.estimated())

    def use(self, meter: str, amount: int) -> None:
        """Adds to the bill. The total is reported within a second, in the background.

        If the work must stop, it raises `Refused` after adding.
        """
        if type(amount) is not int or amount < 0:
            raise ValueError(f"amount must be a whole number from 0, not {amount!r}")
        scope = self._own_scope()
        with scope.lock:
            scope.tally.count(
                {meter: scope.tally.exact.get(meter, 0) + amount}, keeps_estimates=True
            )
            scope.make_room()
        self._counted(amount)
        scope.check_not_stopped()

    def estimate(self, totals: Amounts) -> None:
        """Totals that are billed at the end unless `set` replaces them. It raises as `use` does."""
        check_amounts("totals", totals)
        scope = self._own_scope()
        with scope.lock:
            scope.tally.estimate(totals)
            scope.make_room()
        self._counted(sum(totals.values()))
        scope.check_not_stopped()

    def set(self, totals: Amounts) -> None:
        """Exact totals of work that is done. They replace estimates, and lower no exact total."""
        check_amounts("totals", totals)
        with self._own_scope().lock:
            self._scope.tally.count(totals)
            self._scope.note_work(makes_room=False)
        self._counted(sum(totals.values()))

    def _own_scope(self) -> Scope:
        if self._scope.pid != os.getpid():
            raise RuntimeError("the reservation belongs to the process that made it")
        return self._scope

    def _counted(self, amount: int) -> None:
        self._scope.still_working()
        _exit.after_use(self._scope, amount)
        # A green thread that only computes would keep the reports from being sent.
        if are_green() and time.monotonic() > self._yield_at:
            time.sleep(0.001)
            self._yield_at = time.monotonic() + 0.025

    def _count_from_zero(self) -> None:
        self.set({})

    def _extended(self, answer: Answer, asked_at: float) -> None:
        if answer.status != "extended":
            raise Refused("the hold was not extended", answer)
        self._scope.heard("extend", answer, asked_at)

    def _check_settled(self, failure: BaseException | None) -> None:
        is_ours = self._scope.pid == os.getpid() and not self._scope.is_spooled
        if not (answer := self.settlement) and is_ours:
            if failure is None and answer is not None:
                raise Refused("the hold was not settled", answer)
            if failure is not None:
                failure.add_note(f"the hold was not settled: {answer!r}")


class Reservation(_Hold[Answer]):
    """An open hold, which extends itself and reports what `use` adds up.

    Without `use`, a block that succeeded is billed the whole hold, and one that raised nothing.
    In a generator that is dropped, the block ends when the collector closes it.
    """

    def until(
        self, stream: Iterable[Chunk], each: Callable[[Chunk], object] | None = None
    ) -> Stream[Chunk]:
        """The same chunks, each shown to `each`. The scope outlasts its block until they end."""
        return Stream(self._scope, stream, each, self._settle)

    def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        if not self.unchecked:
            asked_at = time.time()
            self._extended(self._calls.extend(self._scope.workspace, self.key, ttl), asked_at)


class AsyncReservation(_Hold[Awaited]):
    """As `Reservation`. A task that is cancelled still settles."""

    def until(
        self, stream: AsyncIterable[Chunk], each: Callable[[Chunk], object] | None = None
    ) -> AsyncStream[Chunk]:
        """The same chunks, each shown to `each`. The scope outlasts its block until they end."""
        return AsyncStream(self._scope, stream, each, self._settle)

    async def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        if not self.unchecked:
            asked_at = time.time()
            self._extended(await self._calls.extend(self._scope.workspace, self.key, ttl), asked_at)
