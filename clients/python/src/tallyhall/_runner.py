"""Runs the steps of many scopes side by side on one thread."""

import functools
import heapq
import itertools
import logging
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from tallyhall._answers import Answer
from tallyhall._batching.entry import Attempt
from tallyhall._resending import Steps
from tallyhall._threads import Inbox, runtime, start_daemon

# Takes attempts that have their waiters, and does not wait for them.
Send = Callable[[list[Attempt]], None]


class Runner:
    def __init__(self) -> None:
        self._inbox: Inbox[Callable[[], object]] = Inbox()
        self._timers: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._unsent: dict[Send, list[Attempt]] = defaultdict(list)
        self._unfinished, self._wakes_at = 0, math.inf
        self._has_thread = threading.Lock()

    def start(self, steps: Steps[object], send: Send, within: float = -math.inf) -> None:
        """Begins them within those seconds on a daemon thread, which does not hold up an exit."""
        self._inbox.items.append(partial(self._step, steps, send, None))
        # Most scopes have ended when the thread next wakes, and then need no timer.
        if self._wakes_at > time.monotonic() + within:
            self._inbox.put(lambda: None)
        if not self._has_thread.locked():
            start_daemon("tallyhall-scopes", self._run_for_ever)

    def run(self, all_steps: list[tuple[Steps[object], Send]]) -> None:
        """On this thread, since an exit may start no other."""
        self._unfinished = len(all_steps)
        for steps, send in all_steps:
            self._inbox.put(partial(self._step, steps, send, None))
        while self._unfinished:
            self._take_turn()

    def _run_for_ever(self) -> None:
        if self._has_thread.acquire(blocking=False):
            try:
                while True:
                    self._take_turn()
            finally:
                self._has_thread.release()

    def _take_turn(self) -> None:
        self._wakes_at = self._timers[0][0] if self._timers else math.inf
        self._inbox.wait(self._wakes_at - time.monotonic())
        for event in self._inbox.drain():
            event()
        now = time.monotonic()
        while self._timers and self._timers[0][0] <= now:
            heapq.heappop(self._timers)[2]()
        while self._unsent:
            send, attempts = self._unsent.popitem()
            try:
                send(attempts)
            except Exception as error:
                for attempt in attempts:
                    attempt.waiter.set_exception(error)

    def _step(self, steps: Steps[object], send: Send, answer: Answer | None) -> None:
        try:
            step = steps.send(answer)
        except Exception as end:
            self._unfinished -= 1
            if not isinstance(end, StopIteration):
                logging.getLogger("tallyhall").exception("a scope's steps failed")
            return
        resume = partial(self._step, steps, send)
        if isinstance(step, Attempt):
            step.waiter = waiter = _Waiter(self._inbox, resume)
            self._unsent[send].append(step)
            self._later(step.seconds_to_wait(), partial(waiter.resume, step.unanswered()))
        else:
            self._later(step, partial(resume, None))

    def _later(self, seconds: float, event: Callable[[], object]) -> None:
        heapq.heappush(self._timers, (time.monotonic() + seconds, next(self._order), event))


class _Waiter:
    def __init__(self, inbox: Inbox[Callable[[], object]], resume: Callable[[Answer], None]):
        self._inbox, self._resumes = inbox, [resume]

    def done(self) -> bool:
        return not self._resumes

    def set_result(self, answer: Answer) -> None:
        self._inbox.put(partial(self.resume, answer))

    def set_exception(self, error: Exception) -> None:
        self.set_result(Answer("unknown", message=repr(error)))

    def resume(self, answer: Answer) -> None:
        if self._resumes:
            self._resumes.pop()(answer)


def background() -> Runner:
    """One for the process, which no event loop or thread of the caller's can block."""
    return _runner_in(runtime())


@functools.cache
def _runner_in(_: object) -> Runner:
    return Runner()
