"""Bills what is still counted when a client closes or a process ends, or logs it."""

import atexit
import functools
import logging
import os
import signal
import sys
import threading
import time
from typing import NoReturn

from tallyhall._resending import Resender, Steps
from tallyhall._runner import Runner
from tallyhall._scope import LOG, Scope, unsettled

GRACE_SECONDS = 2.0
_ENDING_SIGNALS = {
    it for it in signal.Signals if it.name in ("SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT")
}
# The processes that have made their last bills: this one or none, or a parent.
_sealed: set[int] = set()


def own_scopes(resender: Resender | None = None) -> list[Scope]:
    """A forked process leaves the holds that it inherited to its parent."""
    scopes = [scope for scope in unsettled.copy() if scope.pid == os.getpid()]
    return [scope for scope in scopes if resender in (None, scope.resender)]


def let_settle(scopes: list[Scope], seconds: float = GRACE_SECONDS) -> Steps[None]:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and any(s in unsettled and not s.delayed for s in scopes):
        yield 0.005


def make_last_bills(scopes: list[Scope]) -> None:
    """Blocks until all that they have counted is billed or logged. It needs no event loop."""
    sendable = [scope for scope in scopes if not scope.needs_loop]
    try:
        Runner().run([(scope.make_last_bill(), scope.send) for scope in sendable])
    except BaseException:
        sendable = []
        raise
    finally:
        for scope in set(scopes).difference(sendable):
            scope.give_up("the last bills could not be sent")


def after_use(scope: Scope, amount: int) -> None:
    """Once the last bills are made, the process may end at any moment."""
    if scope.outlasts_client:
        watch_estimates([scope])
    if scope.pid in _sealed:
        is_daemon = threading.current_thread().daemon
        # An outage must not cost a timeout for each `use`.
        if amount and (is_daemon or not (scope.settlement is None or scope.settlement)):
            scope.give_up("it came after the last bills")
        elif amount:
            make_last_bills([scope])
        if is_daemon:
            raise SystemExit


def after_end(scope: Scope) -> None:
    if scope.pid in _sealed and threading.current_thread().daemon:
        for bill in scope.due():
            if any(bill.amounts.values()):
                LOG.error("work may be unbilled: %r, since it ended after the last bills", bill)


def hand_over(scope: Scope) -> None:
    if scope.hand_over():
        _watch_abrupt_exit()


def watch_estimates(scopes: list[Scope]) -> None:
    """After a close, which leaves them to the exit."""
    if _have_estimates(scopes):
        _watch_abrupt_exit()
        _watch_own_signals()


def _have_estimates(scopes: list[Scope]) -> bool:
    return any(scope.tally.estimated() != scope.tally.totals for scope in scopes)


@functools.cache
def _watch_own_signals() -> None:
    """Servers such as uvicorn shut down at a signal, and then raise it again to die of it."""
    raise_signal, kill = signal.raise_signal, os.kill

    def settle_before(number: int) -> None:
        ends = number in _ENDING_SIGNALS and signal.getsignal(number) == signal.SIG_DFL
        # A container's first process outlives such a signal, so its usage may yet come.
        if ends and os.getpid() != 1:
            _bill_what_is_left()

    @functools.wraps(raise_signal)
    def settle_and_raise(number: int, /) -> None:
        try:
            settle_before(number)
        finally:
            raise_signal(number)

    @functools.wraps(kill)
    def settle_and_kill(pid: int, number: int, /) -> None:
        try:
            if pid == os.getpid():
                settle_before(number)
        finally:
            kill(pid, number)

    signal.raise_signal, os.kill = settle_and_raise, settle_and_kill


def _bill_what_is_left() -> None:
    _bill_for_good([it for it in own_scopes() if it.tally.has_ended or it.outlasts_client])


@functools.cache
def _watch_abrupt_exit() -> None:
    """A forked worker ends with `os._exit`, which runs no hook, so this wraps it.

    A process cannot tell that it was forked before the import, so any that owes a bill does this.
    """
    exit_now = os._exit

    @functools.wraps(exit_now)
    def settle_and_exit(status: int) -> NoReturn:
        try:
            _bill_what_is_left()
        finally:
            exit_now(status)

    os._exit = settle_and_exit


class _ExitHook:
    """A later hook may yet bring a usage, so estimates wait until CPython drops all the hooks."""

    def __init__(self) -> None:
        self._waits_in: int | None = None

    def __call__(self) -> None:
        try:
            _give_grace()
        finally:
            if sys.implementation.name == "cpython" and _have_estimates(scopes := own_scopes()):
                self._waits_in = os.getpid()
                for scope in scopes:
                    scope.outlasts_client = True
                watch_estimates(scopes)
            else:
                _seal()

    def __del__(self) -> None:
        if self._waits_in == os.getpid():
            if LOG.hasHandlers():
                # Their own exit hooks may have stopped them.
                LOG.addHandler(logging.StreamHandler())
            _seal()


atexit.register(_ExitHook())


def _settle_at_exit(**_: object) -> None:
    try:
        _give_grace()
    finally:
        _seal()


def _give_grace() -> None:
    for seconds in let_settle(own_scopes()):
        time.sleep(seconds)  # type: ignore[arg-type]


def _seal() -> None:
    _sealed.add(os.getpid())
    _bill_for_good(own_scopes())


def _bill_for_good(scopes: list[Scope]) -> None:
    for scope in scopes:
        scope.expect_no_usage()
    make_last_bills(scopes)


@functools.cache
def watch_exit(pid: int) -> None:
    """Once in each process. Workers of Celery and `multiprocessing` end without `atexit`."""
    if celery := sys.modules.get("celery.signals"):
        celery.worker_process_shutdown.connect(_settle_at_exit)
    if (multiprocessing := sys.modules.get("multiprocessing")) and multiprocessing.parent_process():
        from multiprocessing.util import Finalize

        # Some Pythons run a worker's finalizers before it waits for its threads.
        Finalize(None, threading._shutdown, exitpriority=-1)  # type: ignore[attr-defined]
        Finalize(None, _settle_at_exit, exitpriority=-2)
