"""Lets only one scope of a process work under a hold.

The cluster gives an open hold to every reserve of its owner, and bills the highest total, not the
sum. So a second scope would hide the work that the first has yet to report.
"""

import os
import threading
from collections import deque
from dataclasses import dataclass, field
from datetime import datetime

_MAX_UNSETTLED = 10_000


@dataclass
class _Key:
    turns: int = 0
    # When each was admitted, since another cluster or a later day can have the same key.
    taken_holds: set[datetime | None] = field(default_factory=set)


_keys: dict[str, _Key] = {}
_unsettled: deque["Turn"] = deque()
# A fork may copy a lock that is taken.
_locks: dict[int, "threading.RLock"] = {}


def _lock() -> "threading.RLock":
    return _locks.setdefault(os.getpid(), threading.RLock())


class Turn:
    """It begins before the reserve, whose answer may come after another scope has ended."""

    def __init__(self, workspace: str, key: str) -> None:
        self._name, self._has_ended = repr((workspace, key)), False
        self.is_taken = False
        with _lock():
            self._key = _keys.setdefault(self._name, _Key())
            self._key.turns += 1

    def take(self, admitted_at: datetime | None) -> bool:
        with _lock():
            self.is_taken = admitted_at not in self._key.taken_holds
            self._key.taken_holds.add(admitted_at)
            return self.is_taken

    def end(self, *, is_settled: bool) -> None:
        """A hold whose bill was only logged stays taken, since that bill may yet be made."""
        with _lock():
            if self._has_ended:
                return
            self._has_ended = True
            if is_settled:
                return self._forget()
            _unsettled.append(self)
            if len(_unsettled) > _MAX_UNSETTLED:
                _unsettled.popleft()._forget()

    def _forget(self) -> None:
        self._key.turns -= 1
        if not self._key.turns:
            del _keys[self._name]
