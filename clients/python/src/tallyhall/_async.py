"""The client for asyncio."""

import asyncio
import os
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Self
from urllib.request import getproxies

import httpx

from tallyhall._answers import Amounts, Answer
from tallyhall._base import BaseClient
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._hold_keeper import HoldKeeper, KeeperSteps, Result, Wait
from tallyhall._http.async_sender import AsyncSender, HttpxPool, Pool
from tallyhall._http.direct_pool import DirectPool
from tallyhall._reservations import AsyncReservation, Awaited


@dataclass
class _LoopState:
    """Connections and tasks, which belong to one event loop in one process."""

    sender: AsyncSender
    kept: dict[asyncio.Task[None], HoldKeeper[asyncio.Event]] = field(default_factory=dict)


class AsyncClient(BaseClient[Awaited]):
    """`Client` for asyncio: the same arguments and calls, awaited.

    Each event loop gets connections of its own. Those of a `transport` cannot be told apart, so a
    client with one must stay in the process that first uses it.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 10,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        super().__init__(urls, token, ca, timeout)
        self._transport = transport
        self._loops: dict[tuple[int, asyncio.AbstractEventLoop], _LoopState] = {}

    @asynccontextmanager
    async def reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        owner: str | None = None,
        include_usage: bool = False,
    ) -> AsyncIterator[AsyncReservation]:
        """Holds budget for a block. Raises `Refused` unless the hold is open, or is not settled.

        Of several blocks with one `key`, only one runs. To resume a hold, give its `owner`.
        """
        options = {"ttl": ttl, "key": key, "include_usage": include_usage}
        keepers = len(self._loop_state().kept)
        keeper = self._new_keeper(
            workspace, amounts, asyncio.Event, owner=owner, keepers=keepers, **options
        )
        hold = AsyncReservation(self, keeper)
        try:
            self._start(keeper, keeper.steps())
            await keeper.started.wait()
            hold._check_open()
        except BaseException:
            hold._end(succeeded=False)
            raise
        try:
            yield hold
        except BaseException as failure:
            await self._end(hold, keeper, failure)
            raise
        await self._end(hold, keeper, None)

    async def aclose(self) -> None:
        """Takes no more calls, settles this loop's open reservations, and disconnects."""
        self._closed = True
        state = self._loop_state()
        for keeper in state.kept.values():
            keeper.close()
        if state.kept:
            await asyncio.wait(state.kept)
        await state.sender.pool.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    def _start(
        self, keeper: HoldKeeper[asyncio.Event], steps: KeeperSteps[None]
    ) -> asyncio.Task[None]:
        async def keep() -> None:
            try:
                await self._drive(steps, keeper)
            except Exception as error:
                keeper.error = error

        kept = self._loop_state().kept
        task = asyncio.create_task(keep(), name="tallyhall-hold")
        kept[task] = keeper
        task.add_done_callback(lambda done: kept.pop(done).stopped())
        return task

    async def _end(
        self,
        hold: AsyncReservation,
        keeper: HoldKeeper[asyncio.Event],
        failure: BaseException | None,
    ) -> None:
        if keeper.pid != os.getpid():
            return
        outlived = hold._end(succeeded=failure is None)
        rest = self._start(keeper, keeper.record_rest()) if outlived else None

        async def settled() -> None:
            await (asyncio.wait([rest]) if rest else keeper.reported.wait())

        try:
            await settled()
        except asyncio.CancelledError:
            # A second cancellation leaves the settlement to the keeper's task.
            await settled()
            raise
        hold._check_settled(failure)

    async def _run(self, call: Call) -> Answer:
        self._check_not_closed()
        return await self._drive(self._resender.steps(call))

    async def _drive(
        self, steps: KeeperSteps[Result], keeper: HoldKeeper[asyncio.Event] | None = None
    ) -> Result:
        answer = None
        while True:
            try:
                step = steps.send(answer)
            except StopIteration as end:
                result: Result = end.value
                return result
            try:
                if isinstance(step, Attempt):
                    answer = await self._loop_state().sender.send(step)
                elif isinstance(step, Wait):
                    assert keeper
                    with suppress(TimeoutError):
                        async with asyncio.timeout(step.seconds):
                            await keeper.woken.wait()
                    keeper.woken.clear()
                else:
                    await asyncio.sleep(step)
            except asyncio.CancelledError:
                if keeper is None or (task := asyncio.current_task()) is None:
                    raise
                # `asyncio.run` cancels every task as it ends, and waits for them.
                task.uncancel()
                keeper.close()
                answer = Answer("unknown", keeper.key, "the task was cancelled")

    def _loop_state(self) -> _LoopState:
        pid = os.getpid()
        place = (pid, asyncio.get_running_loop())
        if place not in self._loops:
            for other_pid, loop in list(self._loops):
                if self._transport and other_pid != pid:
                    raise RuntimeError("a transport cannot be shared with a forked process")
                if loop.is_closed():
                    self._loops.pop((other_pid, loop), None)
            self._loops[place] = _LoopState(AsyncSender(Batcher(self._nodes), self._new_pool()))
        return self._loops[place]

    def _new_pool(self) -> Pool:
        urls = self._nodes.urls
        has_proxy = getproxies().keys() & {"http", "https", "all"}
        if self._transport or has_proxy or any(httpx.URL(url).userinfo for url in urls):
            settings = self._httpx_settings
            return HttpxPool(partial(httpx.AsyncClient, transport=self._transport, **settings))
        return DirectPool(urls, self._headers, self._tls)
