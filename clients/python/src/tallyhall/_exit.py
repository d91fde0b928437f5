"""Bills what is still counted when a process ends, or logs it."""

import atexit
import functools
import os
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from typing import Any

from tallyhall._batching.entry import Attempt
from tallyhall._flag import Flag
from tallyhall._hold_keeper import LOG, HoldKeeper, Home, unsettled
from tallyhall._http.blocking_sender import BlockingSender

# Their last bills go in turn, since an exit may start no thread. Further clients only log.
_MOST_UNANSWERED_CLIENTS = 2
# The processes that are making their last bills: this one or none, or a parent.
_sealed: set[int] = set()


def own_keepers() -> list[HoldKeeper[Any]]:
    """A forked process leaves the holds that it inherited to its parent."""
    return [keeper for keeper in unsettled.copy() if keeper.pid == os.getpid()]


def end_thread_if_sealed(keeper: HoldKeeper[Any], meter: str, amount: int) -> None:
    """After the last bills, what a daemon thread counts would be lost in silence."""
    if _may_end_unannounced(keeper):
        if amount:
            bill = keeper.tally.set_aside({meter: amount})
            LOG.error("gave up on work that may be unbilled: %r, after the last bills", bill)
        raise SystemExit


def log_if_sealed(keeper: HoldKeeper[Any]) -> None:
    """A block that never called `use` owes its whole hold once it has succeeded."""
    tally = keeper.tally
    if _may_end_unannounced(keeper) and not tally.used and (bill := tally.next_bill()):
        LOG.error("work may stay unbilled: %r, since it ended after the last bills", bill)


def _may_end_unannounced(keeper: HoldKeeper[Any]) -> bool:
    return keeper.pid in _sealed and threading.current_thread().daemon


def bill_if_sealed(keeper: HoldKeeper[Any]) -> None:
    """For what a later `atexit` hook counts. An outage must not cost a timeout for each `use`."""
    if keeper.pid in _sealed and keeper.tally.owes():
        if keeper.last_bill_was_answered:
            _make_last_bills([keeper])
        else:
            keeper.give_up("an earlier bill had no answer, and the process is exiting")


def bill_together(keepers: list[HoldKeeper[Any]], sender: BlockingSender) -> None:
    """Runs their `bill_now` side by side on this thread, since an exit may start no other."""
    answers: dict[Any, Any] = {keeper.bill_now(): None for keeper in keepers}
    try:
        while answers:
            asked = {}
            for steps, answer in answers.items():
                with suppress(StopIteration):
                    asked[steps] = steps.send(answer)
            attempts = {steps: step for steps, step in asked.items() if isinstance(step, Attempt)}
            answers = dict.fromkeys(asked)
            answers.update(zip(attempts, sender.send_all(list(attempts.values())), strict=True))
            time.sleep(max((step for step in asked.values() if type(step) is float), default=0))
    except BaseException as error:
        for keeper in keepers:
            keeper.give_up(f"the settlement was interrupted by {error!r}")
        raise


@atexit.register
def _settle_at_exit() -> None:
    homes = _by_home(own_keepers())
    try:
        # All first, so that the clients wait out an outage side by side.
        for keeper in own_keepers():
            if isinstance(keeper.woken, Flag):
                keeper.woken.set()
        for home, keepers in homes.items():
            home._let_work_end(keepers)
    finally:
        _sealed.add(os.getpid())
        _make_last_bills(own_keepers())


def _make_last_bills(keepers: list[HoldKeeper[Any]]) -> None:
    unanswered_clients = 0
    try:
        for home, own in _by_home(keepers).items():
            if unanswered_clients < _MOST_UNANSWERED_CLIENTS:
                with suppress(Exception):
                    home._bill_now(own)
                unanswered_clients += not all(keeper.last_bill_was_answered for keeper in own)
    finally:
        for keeper in keepers:
            keeper.give_up("the process is exiting")


def _by_home(keepers: list[HoldKeeper[Any]]) -> dict[Home, list[HoldKeeper[Any]]]:
    """Closes them too, all at once, so that they share their moment of grace."""
    homes = defaultdict(list)
    for keeper in keepers:
        keeper.close()
        homes[keeper.home].append(keeper)
    return homes


@functools.cache
def watch_exit(pid: int) -> None:
    """Once in each process. A forked `multiprocessing` worker ends without running `atexit`."""
    if (multiprocessing := sys.modules.get("multiprocessing")) and multiprocessing.parent_process():
        from multiprocessing.util import Finalize

        Finalize(None, _settle_after_other_threads, exitpriority=0)


def _settle_after_other_threads() -> None:
    """Some Pythons run a worker's finalizers before it waits for its threads."""

    def settle() -> None:
        this = threading.current_thread()
        while others := [
            thread
            for thread in threading.enumerate()
            if thread is not this and not thread.daemon and thread.is_alive()
        ]:
            others[0].join()
        _settle_at_exit()

    if threading.main_thread().is_alive():
        threading.Thread(target=settle, name="tallyhall-exit", daemon=False).start()
    else:
        _settle_at_exit()
