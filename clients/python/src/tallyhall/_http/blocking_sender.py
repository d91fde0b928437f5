"""Sends batches through httpx, for any number of calling threads."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue

import httpx

from tallyhall._answers import Answer
from tallyhall._batching.batch import Batch
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._flag import Flag
from tallyhall._http.httpx_request import httpx_request
from tallyhall._signals import leave_to_main_thread

_IDLE_THREAD_SECONDS = 5.0


class _Waiter:
    def __init__(self) -> None:
        self.flag = Flag()
        self._outcome: Answer | Exception | None = None

    def done(self) -> bool:
        return self.flag.is_set

    def set_result(self, outcome: Answer | Exception) -> None:
        self._outcome = outcome
        self.flag.set()

    set_exception = set_result

    def result(self, attempt: Attempt) -> Answer:
        self.flag.wait(attempt.seconds_to_wait())
        if isinstance(self._outcome, Exception):
            raise self._outcome
        return attempt.unanswered() if self._outcome is None else self._outcome


class BlockingSender:
    """A caller only queues its attempt and waits, so it ends in time and holds no lock.

    One thread at a time owns the batcher. Each batch has a thread and an httpx client to itself.
    The callers and the windows bound the queue.
    """

    def __init__(
        self, batcher: Batcher, new_client: Callable[[], httpx.Client], *, shares_transport: bool
    ) -> None:
        self._batcher = batcher
        self._new_client = new_client
        self._shares_transport = shares_transport
        self._idle: list[httpx.Client] = []
        self._events: SimpleQueue[Callable[[], object]] = SimpleQueue()
        self._dispatching = threading.Lock()
        self._closed = False

    def send_all(self, attempts: list[Attempt]) -> list[Answer]:
        waiters = {attempt: _Waiter() for attempt in attempts}
        try:
            for attempt, waiter in waiters.items():
                attempt.waiter = waiter
            self._post(partial(self._add, attempts))
            return [waiter.result(attempt) for attempt, waiter in waiters.items()]
        finally:
            for waiter in waiters.values():
                waiter.flag.is_set = True

    def close(self) -> None:
        """Calls and blocks that began before still finish, each on a connection of its own."""
        self._closed = True
        self._close_idle()

    def _add(self, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            self._batcher.add(attempt)

    def _post(self, event: Callable[[], object]) -> None:
        self._events.put(event)
        if not self._dispatching.locked() and not _start(self._dispatch):
            self._dispatch(idle_seconds=0)

    def _dispatch(self, idle_seconds: float = _IDLE_THREAD_SECONDS) -> None:
        while not self._events.empty() and self._dispatching.acquire(blocking=False):
            try:
                while self._take_turn(idle_seconds):
                    pass
            finally:
                self._dispatching.release()

    def _take_turn(self, idle_seconds: float) -> bool:
        """False if there was nothing to do."""
        wait = max(self._batcher.wake_at() - time.monotonic(), 0)
        try:
            self._events.get(timeout=idle_seconds if wait == math.inf else min(wait, 3_600))()
        except Empty:
            if wait == math.inf:
                return False
        for _ in range(self._events.qsize()):
            self._events.get()()
        while batch := self._batcher.take():
            if not _start(partial(self._transmit, batch)):
                self._transmit(batch)
        return True

    def _transmit(self, batch: Batch) -> None:
        error = None
        try:
            try:
                client = self._idle.pop()
            except IndexError:
                client = self._new_client()
            try:
                self._exchange(client, batch)
            finally:
                self._idle.append(client)
        except Exception as failure:
            error = failure
        # What silenced one connection has probably silenced the idle ones too.
        is_stale = isinstance(error, httpx.TimeoutException) and not self._shares_transport
        if is_stale or (self._closed and not self._shares_transport):
            self._close_idle()
        self._post(partial(self._batcher.ended, batch, error))

    def _exchange(self, client: httpx.Client, batch: Batch) -> None:
        def check_time(step: str, _: object = None) -> None:
            """httpx bounds each read, but not their sum, nor a name's look-up."""
            if time.monotonic() >= batch.deadline and step.endswith(("headers.started", "body")):
                raise TimeoutError("the call has run out of time")

        with client.stream(**httpx_request(batch), extensions={"trace": check_time}) as response:
            batch.begin(response.status_code, response.headers.get("content-type", ""))
            for data in response.iter_bytes():
                self._post(partial(self._batcher.received, batch, data))
                check_time("body")

    def _close_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()


def _start(work: Callable[[], None]) -> bool:
    """False if no thread can start, as while the interpreter exits."""

    def run() -> None:
        leave_to_main_thread()
        work()

    try:
        threading.Thread(target=run, name="tallyhall-send", daemon=True).start()
    except RuntimeError as error:
        if "new thread" not in str(error):
            raise
        return False
    return True
