"""What the work inside a scoped reservation sees of its hold."""

import os
from collections.abc import Callable, Coroutine
from datetime import datetime
from typing import Any, Generic

from tallyhall import _exit
from tallyhall._answers import Answer, Refused, Usage
from tallyhall._calls import Calls, Result
from tallyhall._hold_keeper import HoldKeeper, is_open

Awaited = Coroutine[Any, Any, Answer]

_MAX_AMOUNT = 2**53 - 1


class _Hold(Generic[Result]):
    def __init__(
        self, calls: Calls[Result], keeper: HoldKeeper[Any], resume: Callable[[], None]
    ) -> None:
        """`resume` runs the keeper's `bill_rest`."""
        self._resume = resume
        self._calls = calls
        self._keeper = keeper

    @property
    def key(self) -> str:
        return self._keeper.key

    @property
    def decided_at(self) -> datetime | None:
        """Names the period of the last bill: when the hold was admitted, or the work recorded."""
        with self._keeper.tally.lock:
            return self._keeper.tally.log.decided_at

    @property
    def log_lines(self) -> list[str]:
        """After the block: a line of JSON for each call, to keep for `tallyhall restore --work`."""
        return self._keeper.tally.log_lines()

    @property
    def expires_at(self) -> datetime | None:
        return self._keeper.expires_at

    @property
    def settlement(self) -> Answer | None:
        """After the block: the commit or record, with any `shortfall`, or the release."""
        return self._keeper.settlement

    @property
    def usage(self) -> list[Usage] | None:
        """With `include_usage`: as read after the reserve, and then after the settlement."""
        return self._keeper.usage

    def use(self, meter: str, amount: int) -> None:
        """Adds to what will be committed. Nothing is sent yet."""
        keeper, tally = self._keeper, self._keeper.tally
        if keeper.pid != os.getpid():
            raise RuntimeError("the reservation belongs to the process that made it")
        if meter not in tally.reserved:
            raise ValueError(f"{meter} was not reserved")
        if type(amount) is not int or amount < 0:
            raise ValueError(f"amount must be a whole number from 0, not {amount!r}")
        with tally.lock:
            if tally.succeeded is not None:
                raise RuntimeError("the reservation is already settled")
            total = tally.used.get(meter, 0) + amount
            if total > _MAX_AMOUNT:
                raise ValueError(f"the total used must be at most {_MAX_AMOUNT}, not {total}")
            _exit.end_thread_if_sealed(keeper, meter, amount)
            keeper.still_working()
            tally.used = {**tally.used, meter: total}
            resumes = keeper.resumes()
        if resumes:
            self._resume()
        _exit.bill_if_sealed(keeper)

    def _count_from_zero(self) -> None:
        for meter in self._keeper.tally.reserved:
            self.use(meter, 0)

    def _check_open(self) -> None:
        reserved = self._keeper.reserved
        if self._keeper.error:
            raise self._keeper.error
        if not is_open(reserved):
            problem = "the hold has already ended" if reserved.allowed else "nothing was reserved"
            raise Refused(problem, reserved)
        self._keeper.tally.has_begun = True

    def _extended(self, answer: Answer, ttl: float) -> None:
        if answer.status != "extended":
            raise Refused("the hold was not extended", answer)
        self._keeper.extended(answer)
        self._keeper.still_working(ttl)

    def _end(self, *, succeeded: bool) -> None:
        self._keeper.end(succeeded=succeeded)
        resumes = self._keeper.resumes()
        if succeeded:
            _exit.log_if_sealed(self._keeper)
        if resumes:
            self._resume()

    def _check_settled(self, failure: BaseException | None) -> None:
        answer, error = self.settlement, self._keeper.error
        if answer and not error:
            return
        if failure is not None:
            failure.add_note(f"the hold was not settled: {error or answer!r}")
        elif error:
            raise error
        else:
            raise Refused("the hold was not settled", _or_unknown(answer, self.key))


def _or_unknown(answer: Answer | None, key: str) -> Answer:
    return Answer("unknown", key, "the settlement was interrupted") if answer is None else answer


class Reservation(_Hold[Answer]):
    """An open hold, which extends itself. When its block ends, what `use` added up is committed.

    Without `use`, a block that succeeded commits the whole hold, and one that raised releases it.
    A block that has counted and then falls silent for a minute, or its time to live if longer, is
    settled as abandoned. If it goes on after all, the rest is recorded.
    """

    def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        self._extended(self._calls.extend(self._keeper.workspace, self.key, ttl), ttl)


class AsyncReservation(_Hold[Awaited]):
    """As `Reservation`. A task that is cancelled still settles."""

    async def extend(self, ttl: float) -> None:
        """Keeps the hold for at least `ttl` seconds from now, or raises `Refused`."""
        self._extended(await self._calls.extend(self._keeper.workspace, self.key, ttl), ttl)
