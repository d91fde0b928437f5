"""Waiting between threads that a signal cannot break.

A signal handler's exception can leave a `threading.Event` or `Condition` locked for good, because
their locking is written in Python. A `SimpleQueue` is not.
"""

import time
from contextlib import suppress
from queue import Empty, SimpleQueue


class Flag:
    """A `threading.Event` for one waiter."""

    def __init__(self) -> None:
        self.is_set = False
        self._wakeups: SimpleQueue[None] = SimpleQueue()

    def set(self) -> None:
        self.is_set = True
        self._wakeups.put(None)

    def clear(self) -> None:
        self.is_set = False

    def wait(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while not self.is_set and (left := deadline - time.monotonic()) > 0:
            with suppress(Empty):
                self._wakeups.get(timeout=min(left, 3_600))
