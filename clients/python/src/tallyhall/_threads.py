"""Threads and waiting that survive forks, signals and green threads.

gevent and eventlet replace `threading`, perhaps after this module is imported. So nothing is taken
from it before it is needed.
"""

import os
import signal
import socket
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Generic, TypeVar

Item = TypeVar("Item")

_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}


def runtime() -> tuple[object, ...]:
    """Changes with a fork or a patch for green threads, which spoil threads and sockets."""
    return os.getpid(), threading.Lock, socket.socket


def are_green() -> bool:
    return threading.Lock.__module__ != "_thread"


class Inbox(Generic[Item]):
    """A queue with one reader.

    A signal handler's exception can leave a `Queue` or an `Event` locked for good, and eventlet
    leaves `SimpleQueue` blocking all its threads. A plain lock has neither fault.
    """

    def __init__(self) -> None:
        self.items: deque[Item] = deque()
        self._wakeup = threading.Lock()

    def put(self, item: Item) -> None:
        self.items.append(item)
        if self._wakeup.locked():
            with suppress(RuntimeError):
                self._wakeup.release()

    def wait(self, seconds: float) -> bool:
        """True once there is an item."""
        deadline = time.monotonic() + seconds
        while not self.items and (left := deadline - time.monotonic()) > 0:
            self._wakeup.acquire(timeout=min(left, 3_600))
        return bool(self.items)

    def drain(self) -> Iterator[Item]:
        return (self.items.popleft() for _ in range(len(self.items)))


def start_daemon(name: str, work: Callable[[], None]) -> bool:
    """False if no thread can start, as while the interpreter exits."""

    def run() -> None:
        _leave_signals_to_main_thread()
        work()

    try:
        with _passing_signals_on():
            threading.Thread(target=run, name=name, daemon=True).start()
    except RuntimeError as error:
        if "new thread" not in str(error):
            raise
        return False
    return True


def _leave_signals_to_main_thread() -> None:
    """A thread that starts another can take a pending signal.

    Python then runs the handler only when the main thread wakes, which it may never do.
    """
    if _is_beside_main_thread():
        signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)


@contextmanager
def _passing_signals_on() -> Iterator[None]:
    """A caller's thread blocks them only for a while, since its subprocesses would inherit that."""
    if not _is_beside_main_thread():
        yield
        return
    blocked = _STOP_SIGNALS - signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        yield
    finally:
        # Unlike `sigtimedwait`, `sigpending` lets no other thread run before the unblocking.
        while blocked & signal.sigpending():
            if taken := signal.sigtimedwait(blocked, 0):
                signal.pthread_kill(threading.main_thread().ident or 0, taken.si_signo)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, blocked)


def _is_beside_main_thread() -> bool:
    """A green thread runs on the main one, whose id on Linux is the process's."""
    return sys.platform == "linux" and threading.get_native_id() != os.getpid()
