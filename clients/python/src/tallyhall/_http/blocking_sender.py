"""Sends batches for any number of calling threads."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import httpx

from tallyhall._answers import Answer
from tallyhall._batching.batch import Batch
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._http.lines import Line
from tallyhall._http.wire import MAX_IDLE_SECONDS
from tallyhall._threads import Inbox, start_daemon

_THREAD_NAME = "tallyhall-send"


class _Waiter:
    def __init__(self) -> None:
        self.is_abandoned = False
        self._outcome: Inbox[Answer | Exception] = Inbox()

    def done(self) -> bool:
        return self.is_abandoned or bool(self._outcome.items)

    def set_result(self, outcome: Answer | Exception) -> None:
        self._outcome.put(outcome)

    set_exception = set_result

    def result(self, attempt: Attempt) -> Answer:
        if not self._outcome.wait(attempt.seconds_to_wait()):
            return attempt.unanswered()
        if isinstance(outcome := self._outcome.items[0], Exception):
            raise outcome
        return outcome


class BlockingSender:
    """A caller only queues its attempt and waits, so it ends in time and holds no lock.

    One thread at a time owns the batcher. Each batch has a thread and a connection to itself.
    The two stay together, since gevent's sockets cannot change threads.
    The callers and the windows bound the queue.
    """

    def __init__(self, batcher: Batcher, new_line: Callable[[], Line]) -> None:
        self._batcher = batcher
        self._new_line = new_line
        # By node. A thread that is given None closes its connection and ends.
        self._idle: dict[str, list[Inbox[Batch | None]]] = {}
        self._events: Inbox[Callable[[], object]] = Inbox()
        self._dispatching = threading.Lock()
        self._closed = False

    def send(self, attempt: Attempt) -> Answer:
        attempt.waiter = waiter = _Waiter()
        try:
            self.add([attempt])
            return waiter.result(attempt)
        finally:
            waiter.is_abandoned = True

    def add(self, attempts: list[Attempt]) -> None:
        """For attempts that have waiters of their own."""
        self._post(partial(self._add, attempts))

    def close(self) -> None:
        """Calls and blocks that began before still finish, each on a connection of its own."""
        self._closed = True
        self._close_idle()
        self._events.put(lambda: None)

    def _add(self, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            self._batcher.add(attempt)

    def _post(self, event: Callable[[], object]) -> None:
        self._events.put(event)
        if not self._dispatching.locked() and not start_daemon(_THREAD_NAME, self._dispatch):
            self._dispatch(idle_seconds=0)

    def _dispatch(self, idle_seconds: float = MAX_IDLE_SECONDS) -> None:
        while self._events.items and self._dispatching.acquire(blocking=False):
            try:
                while self._take_turn(0 if self._closed else idle_seconds):
                    pass
            finally:
                self._dispatching.release()

    def _take_turn(self, idle_seconds: float) -> bool:
        """False if there was nothing to do."""
        wait = max(self._batcher.wake_at() - time.monotonic(), 0)
        if not self._events.wait(idle_seconds if wait == math.inf else wait) and wait == math.inf:
            return False
        for event in self._events.drain():
            event()
        while batch := self._batcher.take():
            try:
                self._idle.setdefault(batch.node, []).pop().put(batch)
            except IndexError:
                if not start_daemon(_THREAD_NAME, partial(self._serve, batch, stays=True)):
                    self._serve(batch, stays=False)
        return True

    def _serve(self, batch: Batch | None, *, stays: bool) -> None:
        line, inbox = None, Inbox[Batch | None]()
        while batch:
            error = None
            try:
                line = line or self._new_line()
                line.exchange(batch, partial(self._received, batch))
            except Exception as failure:
                error = failure
            # What silenced one connection has probably silenced the idle ones too.
            if isinstance(error, (TimeoutError, httpx.TimeoutException)):
                self._close_idle()
            if stays := stays and not self._closed:
                self._idle[batch.node].append(inbox)
            self._post(partial(self._batcher.ended, batch, error))
            batch = self._next_batch(inbox, batch.node) if stays else None
        if line:
            line.close()

    def _received(self, batch: Batch, data: bytes) -> None:
        if batch.streams:
            self._post(partial(self._batcher.received, batch, data))
        else:
            batch.unread += data

    def _next_batch(self, inbox: Inbox[Batch | None], node: str) -> Batch | None:
        if not inbox.wait(MAX_IDLE_SECONDS):
            # If it is no longer listed, it is about to be given something.
            with suppress(ValueError):
                self._idle[node].remove(inbox)
                return None
            inbox.wait(math.inf)
        return inbox.items.popleft()

    def _close_idle(self) -> None:
        for idle in list(self._idle.values()):
            with suppress(IndexError):
                while True:
                    idle.pop().put(None)
