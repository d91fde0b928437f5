"""Keeps the bills that the cluster does not have yet, and settles them once it answers."""

import logging
import os
import threading
import time
import uuid
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from tallyhall._answers import UNDECIDED
from tallyhall._kept_bill import KeptBill, settle
from tallyhall._resending import Resender, Steps
from tallyhall._runner import Send, background
from tallyhall._unchecked import Allowance, Denials, Unchecked

LOG = logging.getLogger("tallyhall")
_MAX_AT_ONCE, _MAX_FROM_FOLDER = 256, 10_000
_PAUSE_SECONDS, _SCAN_SECONDS, _REFUSED_SECONDS = 1.0, 2.0, 60.0
# A younger file probably has a process that will replace it. Settling it too would only add a row.
_LEFT_SECONDS = 5.0


@dataclass(frozen=True)
class _Due:
    text: str
    file: Path | None
    key: str = ""


class Spool:
    """A file never changes, so whoever has settled one may delete it."""

    def __init__(self, settings: Unchecked, denials: Denials, resender: Resender, send: Send):
        self.allowance, self.denials = Allowance(settings.at_most), denials
        self._resender, self._send = resender, send
        self._place = (
            settings.spool if callable(settings.spool) else Path(settings.spool).absolute()
        )
        # The newest file of each open scope, and the files that are being settled.
        self._newest: dict[str, Path] = {}
        self._taken: set[Path | None] = set()
        self._refused_at: dict[Path, float] = {}
        self._due: deque[_Due] = deque()
        self._workers, self._lock = 0, threading.RLock()
        self._is_closed = False
        if isinstance(self._place, Path):
            self._place.mkdir(parents=True, exist_ok=True)
            if not os.access(self._place, os.R_OK | os.W_OK | os.X_OK):
                raise PermissionError(f"the spool {self._place} cannot be written")

    def start(self) -> None:
        if isinstance(self._place, Path):
            background().start(self._watch(self._place), self._send)

    def keep(self, bill: KeptBill) -> None:
        """In place of the scope's earlier bill."""
        if not any(bill.amounts.values()):
            return
        try:
            if isinstance(self._place, Path):
                file = _write(self._place, bill.text())
                self.drop(bill.key)
                self._newest[bill.key] = file
            else:
                self._place(bill.text())
        except Exception as error:
            LOG.error("the spool did not take a bill: %s, after %r", bill.text(), error)

    def drop(self, key: str) -> None:
        _delete(self._newest.pop(key, None))

    def take_over(self, bill: KeptBill) -> None:
        self.keep(bill)
        self._add(_Due(bill.text(), self._newest.pop(bill.key, None), bill.key))

    def close(self, seconds: float) -> Steps[None]:
        """What is not settled in that time stays in the spool."""
        deadline = time.monotonic() + seconds
        while self._workers and time.monotonic() < deadline:
            yield 0.005
        self._is_closed = True

    def _add(self, due: _Due) -> None:
        with self._lock:
            self._taken.add(due.file)
            self._due.append(due)
            if self._workers < _MAX_AT_ONCE:
                self._workers += 1
                background().start(self._work(), self._send)

    def _next(self) -> _Due | None:
        with self._lock:
            if self._due and not self._is_closed:
                return self._due.popleft()
            self._workers -= 1
            return None

    def _work(self) -> Steps[None]:
        while due := self._next():
            answer = yield from settle(self._resender, due.text)
            if answer.status in UNDECIDED:
                self._due.append(due)
                yield _PAUSE_SECONDS
                continue
            if answer:
                _delete(due.file)
            elif due.file not in self._refused_at:
                LOG.error("a bill stays in the spool, unbilled: %s, after %r", due.text, answer)
            if due.file and not answer:
                self._refused_at[due.file] = time.monotonic()
            self._taken.discard(due.file)
            self.allowance.give_back(due.key)

    def _watch(self, folder: Path) -> Steps[None]:
        """Takes up what other processes have left, and tries refused bills again."""
        while not self._is_closed:
            files = set()
            with suppress(OSError):
                files = set(folder.glob("*.json"))
            self._refused_at = {it: at for it, at in self._refused_at.items() if it in files}
            for index, file in enumerate(files - self._taken - set(self._newest.copy().values())):
                rests = time.monotonic() - self._refused_at.get(file, -_REFUSED_SECONDS)
                with suppress(OSError):
                    is_due = rests >= _REFUSED_SECONDS and len(self._due) < _MAX_FROM_FOLDER
                    if is_due and time.time() - file.stat().st_mtime > _LEFT_SECONDS:
                        self._add(_Due(file.read_text(errors="replace"), file))
                # Scopes report on this thread too.
                if index % 100 == 99:
                    yield 0.001
            yield _SCAN_SECONDS


def _write(folder: Path, text: str) -> Path:
    draft = folder / f"{uuid.uuid4()}.draft"
    try:
        draft.write_text(text)
        return draft.rename(draft.with_suffix(".json"))
    except OSError:
        _delete(draft)
        raise


def _delete(file: Path | None) -> None:
    """One that stays is settled again, which bills nothing."""
    if file:
        with suppress(OSError):
            file.unlink()
