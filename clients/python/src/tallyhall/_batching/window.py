"""Decides when the next batch leaves and what is in it, and bounds what is unanswered."""

import math
from collections import OrderedDict, deque
from collections.abc import Iterator
from itertools import islice

from tallyhall._batching.entry import Entry
from tallyhall._batching.pace import Pace

MAX_BATCHES = 32
# A stalled workspace can occupy only this many connections.
MAX_BATCHES_PER_WORKSPACE = 4
MAX_BATCH_BYTES = 256 << 10

# Behind an unanswered batch, the next waits this long for each batch that is unanswered.
# So the slower the node, the fewer and larger the batches.
_GAP_SECONDS = 0.004
_MAX_GAP_SECONDS = 0.1


class _Share:
    """One workspace's unsent entries, and the number of batches in which it awaits answers."""

    __slots__ = ("batches", "others", "settlements", "workspace")

    def __init__(self, workspace: str) -> None:
        self.workspace = workspace
        self.settlements: deque[Entry] = deque()
        self.others: deque[Entry] = deque()
        self.batches = 0

    def unsent(self) -> int:
        return len(self.settlements) + len(self.others)


class Window:
    """With a pace, the newest calls go first. The oldest would all leave with no time to spare."""

    def __init__(self, batch_size: int, pace: Pace | None = None) -> None:
        self.unsent = 0
        self._batch_size, self.pace = batch_size, pace
        self._shares: dict[str, _Share] = {}
        # The workspaces that may send, in the order of their turns, and their entries in all.
        self._ready: OrderedDict[str, _Share] = OrderedDict()
        self._ready_entries = 0
        self._batches = 0
        self._latest: list[Entry] | None = None
        self._latest_at = 0.0

    def add(self, entry: Entry) -> None:
        share = self._shares.get(entry.workspace)
        if share is None:
            share = self._shares[entry.workspace] = _Share(entry.workspace)
        (share.settlements if entry.call.settles else share.others).append(entry)
        self.unsent += 1
        if share.batches < MAX_BATCHES_PER_WORKSPACE:
            self._ready[share.workspace] = share
            self._ready_entries += 1

    def due_at(self) -> float:
        """When the next batch may leave, unless an answer or an entry comes first."""
        if not self._ready_entries or self._batches >= MAX_BATCHES:
            return math.inf
        if self.pace:
            return self.pace.due_at(None if self._latest is None else self._latest_at)
        if self._latest is None or self._ready_entries >= self._batch_size:
            return 0
        return self._latest_at + min(self._batches * _GAP_SECONDS, _MAX_GAP_SECONDS)

    def take(self, now: float, expired: list[Entry]) -> list[Entry]:
        """The next batch, if one is due. Entries that nobody waits for go to `expired`."""
        entries: list[Entry] = []
        while not entries and self.due_at() <= now:
            entries = self._fill(now, expired)
        if entries:
            self._batches += 1
            self._latest, self._latest_at = entries, now
        return entries

    def release_share(self, workspace: str) -> None:
        """All of that workspace's entries in one batch are answered."""
        share = self._shares[workspace]
        if share.batches == MAX_BATCHES_PER_WORKSPACE:
            self._ready_entries += share.unsent()
        share.batches -= 1
        self._refile(share)

    def release_batch(self, entries: list[Entry]) -> None:
        self._batches -= 1
        if entries is self._latest:
            self._latest = None

    def expire(self, now: float, expired: list[Entry]) -> None:
        for share in list(self._shares.values()):
            for queue in (share.settlements, share.others):
                for _ in range(len(queue)):
                    entry = queue.popleft()
                    if entry.expire(now):
                        queue.append(entry)
                    else:
                        expired.append(entry)
                        self.unsent -= 1
                        self._ready_entries -= share.batches < MAX_BATCHES_PER_WORKSPACE
            self._refile(share)

    def unsent_entries(self) -> Iterator[Entry]:
        for share in self._shares.values():
            yield from share.settlements
            yield from share.others

    def _fill(self, now: float, expired: list[Entry]) -> list[Entry]:
        size = self.pace.batch_size if self.pace else self._batch_size
        shares = list(islice(self._ready.values(), size))
        entries: list[Entry] = []
        room = MAX_BATCH_BYTES
        for queue in [each.settlements for each in shares] + [each.others for each in shares]:
            while queue and len(entries) < size:
                if entries and len(queue[-1 if self.pace else 0].content) > room:
                    break
                entry = queue.pop() if self.pace else queue.popleft()
                self.unsent -= 1
                self._ready_entries -= 1
                if entry.expire(now):
                    entry.sent = True
                    entries.append(entry)
                    room -= len(entry.content)
                else:
                    expired.append(entry)
        served = {entry.workspace for entry in entries}
        for share in shares:
            if share.workspace in served:
                self._ready.move_to_end(share.workspace)
                share.batches += 1
                if share.batches == MAX_BATCHES_PER_WORKSPACE:
                    self._ready_entries -= share.unsent()
            self._refile(share)
        return entries

    def _refile(self, share: _Share) -> None:
        if share.unsent() and share.batches < MAX_BATCHES_PER_WORKSPACE:
            self._ready[share.workspace] = share
        else:
            self._ready.pop(share.workspace, None)
            if not share.batches:
                del self._shares[share.workspace]
