"""The client for asyncio."""

import asyncio
import os
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from typing import Any, Self

import httpx

from tallyhall import _exit, _kept_bill
from tallyhall._answers import Amounts, Answer, Labels
from tallyhall._base import BaseClient, unbilled_noted_on
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._http.async_sender import AsyncSender, HttpxPool, Pool
from tallyhall._http.direct_pool import DirectPool
from tallyhall._prices import Prices
from tallyhall._resending import Outcome, Steps
from tallyhall._reservations import AsyncReservation, Awaited
from tallyhall._scope import Scope
from tallyhall._unchecked import Unchecked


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
        unchecked: Unchecked | None = None,
        tracer: Any = None,
        transport: httpx.AsyncBaseTransport | None = None,
    ) -> None:
        super().__init__(
            urls, token, ca, timeout, unchecked, tracer, has_transport=transport is not None
        )
        self._transport = transport
        self._loops: dict[tuple[int, asyncio.AbstractEventLoop], AsyncSender] = {}
        # httpx imports much on first use, which beside busy work would delay the first report.
        httpx.HTTPTransport(verify=self._tls())
        if unchecked and transport:
            raise ValueError(
                "unchecked bills are settled off the event loop, which a transport needs"
            )
        self._spool()

    @asynccontextmanager
    async def reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        subject: str | None = None,
        member: str | None = None,
        labels: Labels | None = None,
        include_usage: bool = False,
        unchecked_after: float | None = None,
        prices: Prices | None = None,
        grow_by: Amounts | None = None,
    ) -> AsyncIterator[AsyncReservation]:
        """Holds budget for a block. Raises `Refused` unless the hold is open, or is not settled.

        Of several blocks with one `key`, only one runs. With `unchecked_after`, the block may run
        without a decision once it has waited for that many seconds, as `Unchecked` describes.
        `prices` adds a money meter, and `grow_by` grows the hold in such steps as the work needs.
        """
        options = {
            "ttl": ttl,
            "key": key,
            "subject": subject,
            "member": member,
            "labels": labels,
            "include_usage": include_usage,
        }
        # Running reports bypass the event loop, which the work may block. A transport needs it.
        sender = self._sender() if self._transport else self._blocking_sender()
        scope = self._new_scope(
            sender.add, workspace, amounts, unchecked_after, prices, grow_by, **options
        )
        scope.needs_loop = self._transport is not None
        hold = AsyncReservation(self, scope, self._end)
        async with self._loop_kept_for(scope) if scope.needs_loop else nullcontext():
            try:
                await self._drive(scope.reserve(), is_bounded=True)
            except BaseException:
                scope.end(succeeded=False)
                _exit.hand_over(scope)
                raise
        try:
            yield hold
        except BaseException as failure:
            await self._end(scope, failure)
            hold._check_settled(failure)
            raise
        if scope.end_part():
            await self._end(scope, None)
            hold._check_settled(None)

    @asynccontextmanager
    async def stream_reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        subject: str | None = None,
        member: str | None = None,
        labels: Labels | None = None,
        include_usage: bool = False,
        unchecked_after: float | None = None,
        prices: Prices | None = None,
        grow_by: Amounts | None = None,
    ) -> AsyncIterator[AsyncReservation]:
        """A `reservation` that counts from zero: it bills only what `use` adds up."""
        async with self.reservation(
            workspace,
            amounts,
            ttl=ttl,
            key=key,
            subject=subject,
            member=member,
            labels=labels,
            include_usage=include_usage,
            unchecked_after=unchecked_after,
            prices=prices,
            grow_by=grow_by,
        ) as hold:
            hold._count_from_zero()
            yield hold

    async def settle(self, bill: str | bytes) -> Answer:
        """Bills what a spool was given, once however often it is called. Keep it unless true."""
        self._check_not_closed()
        return await self._drive(_kept_bill.settle(self._resender, bill))

    async def aclose(self) -> None:
        """Takes no more calls, settles the open reservations, and disconnects.

        Then raises `Unbilled` if it had to give up on a bill.
        """
        with self._closing() as scopes:
            await self._drive(_exit.let_settle(scopes))
            last_tries = [scope.make_last_bill() for scope in scopes]
            await asyncio.gather(*(self._drive(steps, is_bounded=True) for steps in last_tries))
            await self._drive(self._close_spool())
            await self._sender().pool.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, failure: BaseException | None, __: object) -> None:
        with unbilled_noted_on(failure):
            await self.aclose()

    @asynccontextmanager
    async def _loop_kept_for(self, scope: Scope) -> AsyncIterator[None]:
        """Around a reserve, so that the background can release its hold even if the loop ends.

        A loop that ends cancels its tasks, and waits only for those that had started by then.
        """
        has_reserved = asyncio.Event()

        async def wait(*, outlasts_cancel: bool) -> None:
            try:
                await has_reserved.wait()
                await self._drive(_exit.let_settle([scope] if scope.tally.has_ended else []))
            except asyncio.CancelledError:
                if outlasts_cancel:
                    await wait(outlasts_cancel=False)
                raise

        # The event or a timer refers to the task for as long as it runs.
        asyncio.create_task(wait(outlasts_cancel=True), name="tallyhall-release")  # noqa: RUF006
        try:
            await asyncio.sleep(0)
            yield
        finally:
            has_reserved.set()

    async def _end(self, scope: Scope, failure: BaseException | None) -> None:
        if scope.pid != os.getpid():
            return
        try:
            scope.end(succeeded=failure is None)
            _exit.after_end(scope)
            await self._drive(scope.settle(), is_bounded=True)
        except asyncio.CancelledError:
            # A second cancellation leaves the settlement to the background.
            await self._drive(scope.settle(), is_bounded=True)
            raise
        finally:
            _exit.hand_over(scope)

    async def _run(self, call: Call) -> Answer:
        self._check_not_closed()
        return await self._drive(self._resender.steps(call))

    async def _drive(self, steps: Steps[Outcome], *, is_bounded: bool = False) -> Outcome:
        answer = None
        while True:
            try:
                step = steps.send(answer)
            except StopIteration as end:
                outcome: Outcome = end.value
                return outcome
            if isinstance(step, Attempt):
                sender = self._sender()
                sent = sender.send(step)
                may_overrun = is_bounded or isinstance(sender.pool, HttpxPool)
                answer = await (_in_time(step, sent) if may_overrun else sent)
            else:
                await asyncio.sleep(step)

    def _sender(self) -> AsyncSender:
        """Connections and tasks belong to one event loop in one process."""
        pid = os.getpid()
        place = (pid, asyncio.get_running_loop())
        if place not in self._loops:
            for other_pid, loop in list(self._loops):
                if self._transport and other_pid != pid:
                    raise RuntimeError("a transport cannot be shared with a forked process")
                if loop.is_closed():
                    self._loops.pop((other_pid, loop), None)
            self._loops[place] = AsyncSender(
                Batcher(self._nodes, self._resender.timeout), self._new_pool()
            )
        return self._loops[place]

    def _new_pool(self) -> Pool:
        if self._transport or self._proxies:
            new_client = self._httpx_maker(
                httpx.AsyncClient, httpx.AsyncHTTPTransport, self._transport
            )
            return HttpxPool(self._nodes.urls, new_client, shares_transport=bool(self._transport))
        return DirectPool(self._endpoints, self._tls())


async def _in_time(attempt: Attempt, sent: asyncio.Future[Answer]) -> Answer:
    """httpx bounds only each read. And a signal can break the sender that an exit waits for."""
    with suppress(TimeoutError):
        async with asyncio.timeout(attempt.seconds_to_wait()):
            return await sent
    return attempt.unanswered()
