"""The two clients, which differ only in how they wait."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from os import PathLike
from typing import Any, Self

import httpx

from tallyhall._answers import Amounts, Answer
from tallyhall._calls import Calls
from tallyhall._resending import Call, Outcome, Resender, Send
from tallyhall._reservations import AsyncReservation, Awaited, Reservation

# httpx inspects every open connection at each request, so a few serve one thread best.
_ASYNC_CONNECTIONS = 8


def _http_settings(token: str | None, ca: str | PathLike[str] | None) -> dict[str, Any]:
    headers = {"Content-Type": "application/json"}
    if token is not None:
        headers["Authorization"] = f"Bearer {token.strip()}"
    return {"headers": headers, "verify": ssl.create_default_context(cafile=ca) if ca else True}


class Client(Calls[Answer]):
    """A blocking client, for any number of threads.

    `urls` are one or more nodes. `ca` is the cluster's `ca.pem`. A call is resent for `timeout`
    seconds; a charge or reservation still in doubt is then resent finish-only for up to 2 more.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca: str | PathLike[str] | None = None,
        timeout: float = 10,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        self._resender = Resender(urls, timeout)
        self._http = httpx.Client(transport=transport, **_http_settings(token, ca))

    @contextmanager
    def reservation(
        self, workspace: str, amounts: Amounts, *, ttl: float = 60, key: str | None = None
    ) -> Iterator[Reservation]:
        """Holds budget for a block. Raises `Refused` unless the hold is open, or is not settled."""
        answer = self.reserve(workspace, amounts, ttl=ttl, key=key)
        hold = Reservation(self, workspace, amounts, answer)
        try:
            yield hold
        except BaseException as failure:
            hold._end(failure)
            raise
        hold._end(None)

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, call: Call) -> Answer:
        steps = self._resender.steps(call)
        outcome: Outcome = None
        while True:
            try:
                step = steps.send(outcome)
            except StopIteration as end:
                answer: Answer = end.value
                return answer
            if isinstance(step, Send):
                try:
                    outcome = self._http.request(**vars(step))
                except httpx.RequestError as error:
                    outcome = error
            else:
                time.sleep(step)


class AsyncClient(Calls[Awaited]):
    """`Client` for asyncio: the same arguments and calls, awaited."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca: str | PathLike[str] | None = None,
        timeout: float = 10,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        self._resender = Resender(urls, timeout)
        self._http = httpx.AsyncClient(transport=transport, **_http_settings(token, ca))
        self._turns = asyncio.Semaphore(_ASYNC_CONNECTIONS)

    @asynccontextmanager
    async def reservation(
        self, workspace: str, amounts: Amounts, *, ttl: float = 60, key: str | None = None
    ) -> AsyncIterator[AsyncReservation]:
        """Holds budget for a block. Raises `Refused` unless the hold is open, or is not settled."""
        answer = await self.reserve(workspace, amounts, ttl=ttl, key=key)
        hold = AsyncReservation(self, workspace, amounts, answer)
        try:
            yield hold
        except BaseException as failure:
            await hold._end(failure)
            raise
        await hold._end(None)

    async def aclose(self) -> None:
        await self._http.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _run(self, call: Call) -> Answer:
        steps = self._resender.steps(call)
        outcome: Outcome = None
        while True:
            try:
                step = steps.send(outcome)
            except StopIteration as end:
                answer: Answer = end.value
                return answer
            if isinstance(step, Send):
                try:
                    outcome = await self._send(step)
                except httpx.RequestError as error:
                    outcome = error
            else:
                await asyncio.sleep(step)

    async def _send(self, step: Send) -> httpx.Response:
        """Calls queue here, since httpx's own queue costs more per call the longer it is."""
        try:
            async with asyncio.timeout(step.timeout):
                await self._turns.acquire()
        except TimeoutError:
            raise httpx.PoolTimeout("every connection is in use") from None
        try:
            return await self._http.request(**vars(step))
        finally:
            self._turns.release()
