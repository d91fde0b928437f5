"""The blocking client."""

import contextvars
import os
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, Self

import httpx

from tallyhall._answers import Amounts, Answer
from tallyhall._base import BaseClient, unbilled_noted_on
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._exit import bill_together, own_keepers
from tallyhall._flag import Flag
from tallyhall._hold_keeper import (
    GRACE_SECONDS,
    HoldKeeper,
    KeeperSteps,
    Result,
    Wait,
    check_billed,
    unsettled,
)
from tallyhall._http.blocking_sender import BlockingSender
from tallyhall._reservations import Reservation
from tallyhall._threads import _leave_signals_to_main_thread, runtime

# The garbage collector closes a dropped generator on any thread, even one that the keeper needs.
_GENERATOR_EXIT_SECONDS = 1.0

# The holds that are being kept, by the threads that keep them.
_kept: dict[threading.Thread, HoldKeeper[Flag]] = {}


class Client(BaseClient[Answer]):
    """A blocking client, for any number of threads. A forked process gets connections of its own.

    `urls` are one or more nodes. `ca` is the cluster's `ca.pem`. A call is resent for `timeout`
    seconds; a charge or reservation still in doubt is then resent finish-only for up to 2 more.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 10,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        super().__init__(urls, token, ca, timeout, has_transport=transport is not None)
        self._transport = transport
        self._senders = {runtime(): self._new_sender()}

    @contextmanager
    def reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        owner: str | None = None,
        include_usage: bool = False,
    ) -> Iterator[Reservation]:
        """Holds budget for a block. Raises `Refused` unless the hold is open, or is not settled.

        Of several blocks with one `key`, only one runs. To resume a hold, give its `owner`.
        """
        options = {"ttl": ttl, "key": key, "include_usage": include_usage}
        keeper = self._new_keeper(
            workspace, amounts, Flag, owner=owner, keepers=len(_kept), **options
        )
        hold = Reservation(self, keeper, partial(self._resume, keeper))
        try:
            self._start(keeper, keeper.steps())
            keeper.started.wait(self._patience())
            hold._check_open()
        except BaseException:
            hold._end(succeeded=False)
            raise
        try:
            yield hold
        except BaseException as failure:
            self._end(hold, keeper, failure)
            raise
        self._end(hold, keeper, None)

    @contextmanager
    def stream_reservation(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        owner: str | None = None,
        include_usage: bool = False,
    ) -> Iterator[Reservation]:
        """A `reservation` that counts from zero: it bills only what `use` adds up."""
        with self.reservation(
            workspace, amounts, ttl=ttl, key=key, owner=owner, include_usage=include_usage
        ) as hold:
            hold._count_from_zero()
            yield hold

    def close(self) -> None:
        """Takes no more calls, settles the open reservations, and disconnects.

        Then raises `Unbilled` if it had to give up on a commit or record.
        """
        self._closed = True
        keepers = [keeper for keeper in own_keepers() if keeper.home is self]
        for keeper in keepers:
            keeper.close()
        self._let_work_end(keepers)
        self._bill_now(keepers)
        self._sender().close()
        check_billed(keepers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, failure: BaseException | None, __: object) -> None:
        with unbilled_noted_on(failure):
            self.close()

    def _patience(self) -> float:
        """The longest wait for a keeper: enough for an extension, a commit and a record in turn."""
        return 2 * GRACE_SECONDS + 3 * self._resender.timeout

    def _let_work_end(self, keepers: list[HoldKeeper[Any]]) -> None:
        deadline, awaited = time.monotonic() + self._patience(), set(keepers)
        for keeper in keepers:
            keeper.woken.set()
        for thread, keeper in _kept.copy().items():
            if keeper in awaited and thread.is_alive():
                thread.join(min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX))

    def _bill_now(self, keepers: list[HoldKeeper[Any]]) -> None:
        bill_together([keeper for keeper in keepers if keeper in unsettled], self._sender())

    def _start(self, keeper: HoldKeeper[Flag], steps: KeeperSteps[None]) -> None:
        def keep() -> None:
            _leave_signals_to_main_thread()
            try:
                self._keep(keeper, steps)
            finally:
                del _kept[thread]

        # A daemon, or the process could not begin to exit while a hold is open.
        thread = threading.Thread(
            target=contextvars.copy_context().run, args=[keep], name="tallyhall-hold", daemon=True
        )
        _kept[thread] = keeper
        unsettled.add(keeper)
        thread.start()

    def _resume(self, keeper: HoldKeeper[Flag]) -> None:
        # No thread can start while the interpreter exits.
        (self._keep if keeper.is_closing else self._start)(keeper, keeper.bill_rest())

    def _end(
        self, hold: Reservation, keeper: HoldKeeper[Flag], failure: BaseException | None
    ) -> None:
        # A process that was forked inside the block leaves the hold to its parent.
        if keeper.pid == os.getpid():
            hold._end(succeeded=failure is None)
            keeper.reported.wait(
                _GENERATOR_EXIT_SECONDS if isinstance(failure, GeneratorExit) else self._patience()
            )
            hold._check_settled(failure)

    def _keep(self, keeper: HoldKeeper[Flag], steps: KeeperSteps[None]) -> None:
        stopped = keeper.on_stop()
        try:
            self._drive(steps, keeper.woken)
        except Exception as error:
            keeper.error = error
            keeper.give_up(repr(error))
        finally:
            stopped()

    def _run(self, call: Call) -> Answer:
        self._check_not_closed()
        return self._drive(self._resender.steps(call))

    def _drive(self, steps: KeeperSteps[Result], woken: Flag | None = None) -> Result:
        answer = None
        while True:
            try:
                step = steps.send(answer)
            except StopIteration as end:
                result: Result = end.value
                return result
            if isinstance(step, Attempt):
                [answer] = self._sender().send_all([step])
            elif isinstance(step, Wait):
                assert woken
                woken.wait(step.seconds)
                woken.clear()
            else:
                time.sleep(step)

    def _sender(self) -> BlockingSender:
        """One for each process: on a shared connection they would swap answers."""
        place, senders = runtime(), self._senders
        if place not in senders:
            if self._transport:
                self._transport.close()
            self._senders = senders = {place: self._new_sender()}
        return senders[place]

    def _new_sender(self) -> BlockingSender:
        new_client = partial(httpx.Client, transport=self._transport, **self._httpx_settings())
        shares_transport = self._transport is not None
        return BlockingSender(Batcher(self._nodes), new_client, shares_transport=shares_transport)
