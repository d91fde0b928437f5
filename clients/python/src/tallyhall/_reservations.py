"""Holds that settle themselves."""

import asyncio
from collections.abc import Coroutine
from contextlib import suppress
from datetime import datetime
from typing import Any, Generic

from tallyhall._answers import Amounts, Answer, Refused
from tallyhall._calls import Calls, Result

Awaited = Coroutine[Any, Any, Answer]


class _Hold(Generic[Result]):
    key: str
    expires_at: datetime | None
    settlement: Answer | None
    """After the block: the commit, with any `shortfall`, or the release."""

    def __init__(
        self, calls: Calls[Result], workspace: str, amounts: Amounts, answer: Answer
    ) -> None:
        if not answer.allowed or answer.key is None:
            raise Refused("nothing was reserved", answer)
        # A replayed reservation is allowed even when its hold is long gone.
        if answer.hold != "open":
            raise Refused("the hold has already ended", answer)
        self.key = answer.key
        self.expires_at = answer.expires_at
        self.settlement = None
        self._calls = calls
        self._workspace = workspace
        self._meters = list(amounts)
        self._used: dict[str, int] = {}
        self._ended = False

    def use(self, meter: str, amount: int) -> None:
        """Adds to what will be committed. Nothing is sent yet."""
        if self._ended:
            raise RuntimeError("the reservation is already settled")
        if meter not in self._meters:
            raise ValueError(f"{meter} was not reserved")
        if type(amount) is not int or amount < 0:
            raise ValueError(f"amount must be a whole number from 0, not {amount!r}")
        self._used[meter] = self._used.get(meter, 0) + amount

    def _extended(self, answer: Answer) -> None:
        if answer.status != "extended":
            raise Refused("the hold was not extended", answer)
        self.expires_at = answer.expires_at

    def _settle(self, *, succeeded: bool) -> Result:
        self._ended = True
        if self._used:
            used = {meter: self._used.get(meter, 0) for meter in self._meters}
            return self._calls.commit(self._workspace, self.key, used)
        return (self._calls.commit if succeeded else self._calls.release)(self._workspace, self.key)

    def _settled(self, answer: Answer, failure: BaseException | None) -> None:
        self.settlement = answer
        if not answer and failure is None:
            raise Refused("the hold was not settled", answer)
        if not answer and failure is not None:
            failure.add_note(f"the hold was not settled: {answer}")


class Reservation(_Hold[Answer]):
    """An open hold. When its block ends, whatever was recorded with `use` is committed.

    If nothing was, a block that succeeded commits the whole hold, and one that raised releases it.
    """

    def extend(self, ttl: float) -> None:
        """Keeps the hold for `ttl` seconds from now, or raises `Refused`."""
        self._extended(self._calls.extend(self._workspace, self.key, ttl))

    def _end(self, failure: BaseException | None) -> None:
        self._settled(self._settle(succeeded=failure is None), failure)


class AsyncReservation(_Hold[Awaited]):
    """As `Reservation`. A task that is cancelled still settles."""

    async def extend(self, ttl: float) -> None:
        """Keeps the hold for `ttl` seconds from now, or raises `Refused`."""
        self._extended(await self._calls.extend(self._workspace, self.key, ttl))

    async def _end(self, failure: BaseException | None) -> None:
        settling = asyncio.create_task(self._settle(succeeded=failure is None))
        try:
            self._settled(await asyncio.shield(settling), failure)
        except asyncio.CancelledError:
            with suppress(asyncio.CancelledError):
                await asyncio.shield(settling)
            raise
