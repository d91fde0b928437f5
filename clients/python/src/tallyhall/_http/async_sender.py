"""Sends batches from one event loop."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol, cast

import httpx

from tallyhall._answers import Answer
from tallyhall._batching.batch import Batch
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._http.httpx_request import httpx_request


class Pool(Protocol):
    async def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        """Sends the batch, calls its `begin`, and passes on each piece of the response's body."""

    async def aclose(self) -> None:
        """Exchanges may still follow, each on a connection of its own."""


class AsyncSender:
    def __init__(self, batcher: Batcher, pool: Pool) -> None:
        self.pool = pool
        self._batcher = batcher
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._flush_is_near = False
        self._timer: asyncio.TimerHandle | None = None

    def send(self, attempt: Attempt) -> asyncio.Future[Answer]:
        attempt.waiter = answer = self._loop.create_future()
        self._batcher.add(attempt)
        self._flush_soon()
        return answer

    def add(self, attempts: list[Attempt]) -> None:
        """From any thread, for attempts that have waiters of their own."""
        for attempt in attempts:
            self._loop.call_soon_threadsafe(self._batcher.add, attempt)
        self._loop.call_soon_threadsafe(self._flush_soon)

    def _flush_soon(self) -> None:
        """After this turn of the loop, so that calls made together leave together."""
        if not self._flush_is_near:
            self._flush_is_near = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._flush_is_near = False
        while batch := self._batcher.take():
            task = self._loop.create_task(self._transmit(batch), name="tallyhall-send")
            self._tasks.add(task)
            task.add_done_callback(partial(self._stopped, batch))
            if batch.entries and (entry := batch.entries[0]).call.is_change:
                # Hanging up is what keeps a node from making a change that was given up on.
                answer = cast("asyncio.Future[Answer]", entry.attempts[0].waiter)
                answer.add_done_callback(partial(_cancel_with, task))
        if self._timer:
            self._timer.cancel()
        delay = self._batcher.wake_at() - time.monotonic()
        self._timer = self._loop.call_later(delay, self._flush) if delay < math.inf else None

    async def _transmit(self, batch: Batch) -> None:
        def received(data: bytes) -> None:
            self._batcher.received(batch, data)
            if self._batcher.unsent:
                self._flush_soon()

        try:
            await self.pool.exchange(batch, received)
        except Exception as error:
            self._batcher.ended(batch, error)
        else:
            self._batcher.ended(batch, None)

    def _stopped(self, batch: Batch, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if task.cancelled():
            self._batcher.ended(batch, InterruptedError("the request was cancelled"))
        self._flush_soon()


def _cancel_with(task: asyncio.Task[None], answer: asyncio.Future[Answer]) -> None:
    if answer.cancelled():
        task.cancel()


class HttpxPool:
    """For what only httpx can do: a custom transport, or a proxy."""

    def __init__(
        self,
        urls: list[str],
        new_client: Callable[[], httpx.AsyncClient],
        *,
        shares_transport: bool,
    ) -> None:
        self._urls = set(urls)
        self._slow_to_connect: set[str] = set()
        self._new_client = new_client
        self._shares_transport = shares_transport
        # One for each batch, so that the idle connections can be closed alone.
        self._idle: list[httpx.AsyncClient] = []
        self._closed = False

    async def exchange(self, batch: Batch, received: Callable[[bytes], None]) -> None:
        client = self._idle.pop() if self._idle else self._new_client()
        is_stale = False
        try:
            async with client.stream(**self._request(batch)) as response:
                self._slow_to_connect.discard(batch.node)
                batch.begin(response.status_code, response.headers)
                async for data in response.aiter_bytes():
                    received(data)
        except httpx.TimeoutException as error:
            is_stale = True
            if isinstance(error, httpx.ConnectTimeout):
                self._slow_to_connect.add(batch.node)
            raise
        finally:
            self._idle.append(client)
            if (is_stale or self._closed) and not self._shares_transport:
                await self._close_idle()

    async def aclose(self) -> None:
        self._closed = True
        await self._close_idle()

    async def _close_idle(self) -> None:
        idle, self._idle = self._idle, []
        for client in idle:
            await client.aclose()

    def _request(self, batch: Batch) -> dict[str, Any]:
        request = httpx_request(batch)
        # Connecting includes the name's look-up. With no better node to try, it may take long.
        if self._slow_to_connect == self._urls:
            request["timeout"] = httpx.Timeout(
                batch.timeout, connect=batch.deadline - time.monotonic()
            )
        return request
