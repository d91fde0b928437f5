"""Keeps the bills that the cluster does not have yet, and settles them once it answers."""

import logging
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from tallyhall._answers import UNDECIDED, Answer, Bill
from tallyhall._kept_bill import KeptBill, settle, workspace_in
from tallyhall._resending import Resender, Steps
from tallyhall._runner import Send, background
from tallyhall._spool_folder import REFUSED_SECONDS, SpoolFolder
from tallyhall._threads import runtime
from tallyhall._unchecked import Allowance, Denials, Unchecked

LOG = logging.getLogger("tallyhall")
_MAX_AT_ONCE, _MAX_FROM_FOLDER = 256, 10_000
_PAUSE_SECONDS, _SCAN_SECONDS = 1.0, 2.0
# Scopes report on the thread that scans.
_FILES_AT_ONCE = 100


@dataclass(eq=False)
class _Due:
    text: str | bytes
    file: str | None
    # Of a scope in this process, which may have a share of the cap.
    own: KeptBill | None = None
    was_refused: bool = False


class Spool:
    def __init__(self, settings: Unchecked, denials: Denials, resender: Resender, send: Send):
        self.allowance, self.denials = Allowance(settings.at_most), denials
        self._resender, self._send = resender, send
        self._runtime, self._runner = runtime(), background()
        place = settings.spool
        self._hand: Callable[[str], object] | None = place if callable(place) else None
        self._folder = None if callable(place) else SpoolFolder(Path(place))
        # The newest file of each open scope.
        self._newest: dict[str, str] = {}
        # Workspaces take turns, so that one which is away delays no other for long.
        self._due: OrderedDict[str, deque[_Due]] = OrderedDict()
        # When each refused bill of this process is tried again.
        self._retry_at: dict[_Due, float] = {}
        # The bills that only this process has.
        self._unstored: dict[_Due, Bill] = {}
        self._waiting = self._workers = 0
        self._lock = threading.RLock()
        self._is_closed = False

    def start(self) -> None:
        self._runner.start(self._watch(), self._send)

    def keep(self, bill: KeptBill) -> bool:
        """In place of the scope's earlier bill. False if the spool did not take it."""
        earlier = self._newest.get(bill.key)
        try:
            if not any(bill.amounts.values()):
                self.drop(bill.key)
            elif self._folder:
                self._newest[bill.key] = self._folder.write(bill.text(), earlier)
            elif self._hand:
                self._hand(bill.text())
        except Exception as error:
            LOG.error("the spool did not take a bill: %s, after %r", bill.text(), error)
            return False
        return True

    def drop(self, key: str) -> None:
        self._delete(self._newest.pop(key, None))

    def take_over(self, kept: KeptBill, bill: Bill) -> None:
        is_stored = self.keep(kept)
        due = _Due(kept.text(), self._newest.pop(kept.key, None), kept)
        if not is_stored:
            self._unstored[due] = bill
        self._add(due)

    def close(self, seconds: float) -> Steps[None]:
        """What is not settled in that time stays in the spool."""
        deadline, folder = time.monotonic() + seconds, self._folder
        while (
            self._workers or (folder and not folder.is_synced())
        ) and time.monotonic() < deadline:
            yield 0.005
        self._is_closed = True

    def give_up(self) -> list[Bill]:
        """After closing: the bills that are neither settled nor in the spool."""
        bills, self._unstored = self._unstored, {}
        return [*bills.copy().values()]

    def _add(self, due: _Due) -> None:
        with self._lock:
            self._queue(due)
            if self._workers < _MAX_AT_ONCE:
                self._workers += 1
                self._runner.start(self._work(), self._send)

    def _queue(self, due: _Due) -> None:
        workspace = workspace_in(due.text)
        with self._lock:
            self._waiting += 1
            self._due.setdefault(workspace, deque()).append(due)

    def _next(self) -> _Due | None:
        with self._lock:
            if not self._due or self._has_ended():
                self._workers -= 1
                return None
            workspace, queue = self._due.popitem(last=False)
            if len(queue) > 1:
                self._due[workspace] = queue
            self._waiting -= 1
            return queue.popleft()

    def _has_ended(self) -> bool:
        """After a patch for green threads, this thread could start none. Another spool goes on."""
        return self._is_closed or runtime() != self._runtime

    def _work(self) -> Steps[None]:
        while due := self._next():
            answer = yield from settle(self._resender, due.text)
            if answer.status in UNDECIDED:
                self._queue(due)
                yield _PAUSE_SECONDS
            elif answer:
                self._forget(due)
            else:
                self._refused(due, answer)

    def _forget(self, due: _Due) -> None:
        self._delete(due.file)
        self._unstored.pop(due, None)
        if due.own:
            self.allowance.give_back(due.own.key, up_to=due.own.amounts)

    def _refused(self, due: _Due, answer: Answer) -> None:
        if due.own:
            self._retry_at[due] = time.monotonic() + REFUSED_SECONDS
        elif self._folder and due.file:
            due.was_refused = self._folder.refused(due.file)
        if not due.was_refused:
            text = due.text if isinstance(due.text, str) else due.text.decode(errors="replace")
            LOG.error("a bill stays in the spool, unbilled: %s, after %r", text, answer)
        due.was_refused = True

    def _delete(self, file: str | None) -> None:
        if self._folder:
            self._folder.delete(file)

    def _watch(self) -> Steps[None]:
        while not self._has_ended():
            for index, (due, retry_at) in enumerate([*self._retry_at.items()], 1):
                is_stored = self._folder and due.file and due not in self._unstored
                is_gone = is_stored and self._folder and not self._folder.has(str(due.file))
                if is_gone or time.monotonic() >= retry_at:
                    del self._retry_at[due]
                    (self._forget if is_gone else self._add)(due)
                if index % _FILES_AT_ONCE == 0:
                    yield 0.001
            for index, left in enumerate(self._folder.scan() if self._folder else (), 1):
                if left:
                    self._add(_Due(left[1], left[0]))
                if self._waiting >= _MAX_FROM_FOLDER or self._has_ended():
                    break
                if index % _FILES_AT_ONCE == 0:
                    yield 0.001
            yield _SCAN_SECONDS
