"""Sends batches through httpx, for any number of calling threads."""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress

import httpx

from tallyhall._answers import Answer
from tallyhall._batching.batch import Batch
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._http.httpx_request import httpx_request

_IDLE_THREAD_SECONDS = 5.0


class BlockingSender:
    """A call that can leave at once is sent by its own thread.

    Each shared batch takes a sender thread, since it may outlast any one caller's answer.
    """

    def __init__(self, batcher: Batcher, new_pool: Callable[[], httpx.Client]) -> None:
        self._batcher = batcher
        self._new_pool = new_pool
        self._pool = new_pool()
        self._changed = threading.Condition()
        self._idle_threads = 0
        # By when one of the idle threads will look at the batcher.
        self._next_look = math.inf

    def send(self, attempt: Attempt) -> Answer:
        attempt.waiter = answer = Future[Answer]()
        own = None
        try:
            with self._changed:
                is_first = not self._batcher.unsent
                self._batcher.add(attempt)
                own = self._batcher.take() if is_first else None
            if own:
                self._transmit(own)
            self._hand_over()
            return answer.result()
        except BaseException:
            with self._changed:
                answer.cancel()
                if own:
                    self._batcher.ended(own, InterruptedError("the call was interrupted"))
            self._hand_over()
            raise

    def close(self) -> None:
        self._pool.close()

    def _hand_over(self) -> None:
        try:
            self._wake_a_thread()
        except RuntimeError:
            # No thread can start while the interpreter exits, which is when holds are settled.
            with self._changed:
                self._idle_threads += 1
            self._serve(idle_seconds=0)

    def _wake_a_thread(self) -> None:
        with self._changed:
            if self._batcher.wake_at() >= self._next_look:
                return
            if self._idle_threads:
                self._changed.notify()
            else:
                threading.Thread(target=self._serve, name="tallyhall-send", daemon=True).start()
                self._idle_threads += 1
            self._next_look = 0

    def _serve(self, idle_seconds: float = _IDLE_THREAD_SECONDS) -> None:
        while batch := self._next_batch(idle_seconds):
            with suppress(RuntimeError):
                self._wake_a_thread()
            self._transmit(batch)
            with self._changed:
                self._idle_threads += 1

    def _next_batch(self, idle_seconds: float) -> Batch | None:
        with self._changed:
            leave_at = time.monotonic() + idle_seconds
            try:
                while not (batch := self._batcher.take()):
                    self._next_look = wake_at = self._batcher.wake_at()
                    now = time.monotonic()
                    if wake_at == math.inf and now >= leave_at:
                        break
                    self._changed.wait(min(wake_at, max(leave_at, now + 0.05)) - now)
                return batch
            finally:
                self._idle_threads -= 1
                self._next_look = math.inf

    def _transmit(self, batch: Batch) -> None:
        error = None
        try:
            with ExitStack() as stack:
                response = self._request(batch, stack)
                batch.begin(response.status_code, response.headers.get("content-type", ""))
                for data in response.iter_bytes():
                    with self._changed:
                        self._batcher.received(batch, data)
                        if len(batch.entries) > 1 and batch.unanswered:
                            with suppress(RuntimeError):
                                self._wake_a_thread()
        except Exception as failure:
            error = failure
        with self._changed:
            self._batcher.ended(batch, error)

    def _request(self, batch: Batch, stack: ExitStack) -> httpx.Response:
        try:
            return stack.enter_context(self._pool.stream(**httpx_request(batch)))
        except RuntimeError:
            if not self._pool.is_closed:
                raise
        # Calls and blocks that began before `close` still finish.
        once = stack.enter_context(self._new_pool())
        return stack.enter_context(once.stream(**httpx_request(batch)))
