"""The client for asyncio."""

import asyncio
import os
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self
from urllib.request import getproxies
from weakref import WeakSet

import httpx

from tallyhall._answers import Amounts, Answer
from tallyhall._base import BaseClient, unbilled_noted_on
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._exit import bill_together
from tallyhall._hold_keeper import HoldKeeper, KeeperSteps, Result, Wait, check_billed, unsettled
from tallyhall._http.async_sender import AsyncSender, HttpxPool, Pool
from tallyhall._http.blocking_sender import BlockingSender
from tallyhall._http.direct_pool import DirectPool
from tallyhall._reservations import AsyncReservation, Awaited


@dataclass
class _LoopState:
    """Connections and tasks, which belong to one event loop in one process."""

    sender: AsyncSender
    kept: dict[asyncio.Task[None], HoldKeeper[asyncio.Event]] = field(default_factory=dict)
    keepers: WeakSet[HoldKeeper[asyncio.Event]] = field(default_factory=WeakSet)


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
        super().__init__(urls, token, ca, timeout, has_transport=transport is not None)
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
        loop = asyncio.get_running_loop()

        def resume() -> None:
            # `use` may be called on any thread. If the loop has ended, the exit bills the rest.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(self._start, keeper, keeper.bill_rest())

        hold = AsyncReservation(self, keeper, resume)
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

    @asynccontextmanager
    async def stream_reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        owner: str | None = None,
        include_usage: bool = False,
    ) -> AsyncIterator[AsyncReservation]:
        """A `reservation` that counts from zero: it bills only what `use` adds up."""
        async with self.reservation(
            workspace, amounts, ttl=ttl, key=key, owner=owner, include_usage=include_usage
        ) as hold:
            hold._count_from_zero()
            yield hold

    async def aclose(self) -> None:
        """Takes no more calls, settles this loop's open reservations, and disconnects.

        Then raises `Unbilled` if it had to give up on a commit or record.
        """
        self._closed = True
        state = self._loop_state()
        keepers = [keeper for keeper in state.keepers if keeper in unsettled]
        for keeper in keepers:
            keeper.close()
            keeper.woken.set()
        if state.kept:
            await asyncio.wait(state.kept)
        await asyncio.gather(
            *(self._keep(keeper, keeper.bill_now()) for keeper in keepers if keeper in unsettled)
        )
        await state.sender.pool.aclose()
        check_billed(keepers)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, failure: BaseException | None, __: object) -> None:
        with unbilled_noted_on(failure):
            await self.aclose()

    def _let_work_end(self, keepers: list[HoldKeeper[Any]]) -> None:
        """At an exit, their event loop has stopped or is about to."""

    def _bill_now(self, keepers: list[HoldKeeper[Any]]) -> None:
        """A `transport` needs an event loop, so with one the exit can only log."""
        if self._transport is None:
            new_client = partial(httpx.Client, **self._httpx_settings())
            sender = BlockingSender(Batcher(self._nodes), new_client, shares_transport=False)
            bill_together(keepers, sender)

    async def _keep(self, keeper: HoldKeeper[asyncio.Event], steps: KeeperSteps[None]) -> None:
        try:
            await self._drive(steps, keeper)
        except Exception as error:
            keeper.error = error
            keeper.give_up(repr(error))

    def _start(self, keeper: HoldKeeper[asyncio.Event], steps: KeeperSteps[None]) -> None:
        state = self._loop_state()
        kept = state.kept
        unsettled.add(keeper)
        state.keepers.add(keeper)
        task = asyncio.create_task(self._keep(keeper, steps), name="tallyhall-hold")
        kept[task] = keeper
        stopped = keeper.on_stop()
        task.add_done_callback(kept.pop)
        task.add_done_callback(lambda _: stopped())

    async def _end(
        self,
        hold: AsyncReservation,
        keeper: HoldKeeper[asyncio.Event],
        failure: BaseException | None,
    ) -> None:
        if keeper.pid != os.getpid():
            return
        hold._end(succeeded=failure is None)
        try:
            await keeper.reported.wait()
        except asyncio.CancelledError:
            # A second cancellation leaves the settlement to the keeper's task.
            await keeper.reported.wait()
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
                    sender = self._loop_state().sender
                    sent = sender.send(step)
                    may_overrun = keeper or isinstance(sender.pool, HttpxPool)
                    answer = await (_in_time(step, sent) if may_overrun else sent)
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
        if self._transport or has_proxy or any(self._nodes.headers.values()):
            settings = self._httpx_settings()
            new_client = partial(httpx.AsyncClient, transport=self._transport, **settings)
            return HttpxPool(urls, new_client, shares_transport=self._transport is not None)
        return DirectPool(urls, self._headers, self._tls())


async def _in_time(attempt: Attempt, sent: asyncio.Future[Answer]) -> Answer:
    """httpx bounds only each read. And a signal can break the sender that an exit waits for."""
    with suppress(TimeoutError):
        async with asyncio.timeout(attempt.seconds_to_wait()):
            return await sent
    return attempt.unanswered()
