"""Joins identical attempts, hands out batches, and ends the attempts that run out of time."""

import math
import time
from collections import deque

from tallyhall._answers import Answer
from tallyhall._batching.batch import SHORT_TIMEOUT, Batch, Probe, growth_after
from tallyhall._batching.entry import Attempt, Entry, workspace_of
from tallyhall._batching.pace import Pace
from tallyhall._batching.window import Window
from tallyhall._nodes import Nodes
from tallyhall._replies import NETWORK_ERRORS

MAX_BATCH_SIZE = 500
MAX_UNSENT = 500_000
_ROUND_TRIPS_REMEMBERED = 8
# A pause could outlast a hold, and a node refuses these last.
_NEVER_PACED = ("report", "extend", "release", "commit")

# Looking for expired attempts visits them all, so it is done less often when there are many.
_SWEEP_SECONDS = 0.025
_SWEEP_SECONDS_PER_ENTRY = 5e-6


class Batcher:
    """After any call of these methods, and at `wake_at`, send what `take` gives."""

    def __init__(self, nodes: Nodes, client_timeout: float = math.inf) -> None:
        self._nodes, self._client_timeout = nodes, client_timeout
        self._batched, self._single = Window(MAX_BATCH_SIZE), Window(1)
        # For calls that get longer, so that no other waits as long on a silent node.
        self._patient = Window(MAX_BATCH_SIZE)
        # For copies, which must not wait behind the batches that a silent node has taken.
        self._spare = Window(MAX_BATCH_SIZE)
        # For the workspaces that a full node has refused, so that no other is held back.
        self._pace = Pace(client_timeout, MAX_BATCH_SIZE)
        self._paced = Window(MAX_BATCH_SIZE, self._pace)
        self._windows = (self._batched, self._paced, self._patient, self._single, self._spare)
        self._to_copy: deque[tuple[float, Attempt]] = deque()
        self._joinable: dict[object, Entry] = {}
        self._under_way: set[Batch] = set()
        self._round_trip = 0.0
        self._sweep_at = math.inf
        self._no_sweep_before = 0.0

    @property
    def unsent(self) -> int:
        batched = self._batched.unsent + self._paced.unsent + self._patient.unsent
        return batched + self._single.unsent + self._spare.unsent

    def add(self, attempt: Attempt) -> None:
        call = attempt.call
        is_paced = call.is_decision and call.op not in _NEVER_PACED
        is_paced &= workspace_of(call) in self._pace.workspaces
        if self._client_timeout < SHORT_TIMEOUT and (is_paced or self._under_way):
            # An answer that comes too late is work lost, which would keep the next one late too.
            left = attempt.deadline - time.monotonic()
            kept_back = min(math.inf if is_paced else self._round_trip * 5 / 4, left * 3 / 4)
            attempt.send_by = min(attempt.send_by, attempt.deadline - kept_back)
        if attempt.send_by < self._sweep_at:
            self._sweep_at = attempt.send_by
        join_key = call.join_key
        twin = self._joinable.get(join_key)
        if twin and not (twin.is_worth_joining() and twin.is_same_request(call)):
            twin = None
        if twin and not call.is_finish_only:
            twin.join(attempt)
            return
        if self.unsent >= MAX_UNSENT:
            attempt.drop(f"{MAX_UNSENT} calls are waiting in this client")
            return
        if attempt.copy_at is not None:
            self._to_copy.append((attempt.copy_at, attempt))
        entry = Entry(attempt)
        if twin and not twin.sent:
            # The original is withdrawn, and its callers get the finish-only answer.
            del self._joinable[join_key]
            for original in twin.attempts:
                entry.join(original)
            twin.attempts = []
        elif join_key and not call.is_finish_only:
            self._joinable[join_key] = entry
        if not call.is_decision:
            self._single.add(entry)
        elif growth_after(attempt.timeouts) > 1:
            self._patient.add(entry)
        else:
            (self._paced if is_paced else self._batched).add(entry)

    def wake_at(self) -> float:
        needs_sweep = self.unsent or any(batch.needs_sweeps() for batch in self._under_way)
        sweep_at = max(self._sweep_at, self._no_sweep_before) if needs_sweep else math.inf
        copy_at = self._to_copy[0][0] if self._to_copy else math.inf
        return min(sweep_at, copy_at, *(window.due_at() for window in self._windows))

    def take(self) -> Batch | None:
        now = time.monotonic()
        self._copy_overdue(now)
        expired: list[Entry] = []
        if now >= max(self._sweep_at, self._no_sweep_before):
            self._sweep(now, expired)
        batch = None
        for window in self._windows:
            if entries := window.take(now, expired):
                node = self._nodes.spare(now) if window is self._spare else self._nodes.current
                batch = Batch(window, entries, self._nodes, node, now, self._client_timeout)
                self._under_way.add(batch)
                break
        for entry in expired:
            self._forget(entry)
        if batch is None and self._nodes.begins_probe(now):
            return Probe(self._nodes, now)
        return batch

    def received(self, batch: Batch, data: bytes) -> None:
        for entry, answer in batch.read(data):
            self._heard(batch, entry, answer)
            self._answer(batch, entry, answer)

    def ended(self, batch: Batch, error: Exception | None) -> None:
        """Only the first call for a batch counts. An error that is not the network's is raised."""
        if batch not in self._under_way:
            return
        self._under_way.remove(batch)
        batch.window.release_batch(batch.entries)
        answers, is_invalid = batch.finish(error)
        for entry, answer in answers:
            if error is None:
                self._heard(batch, entry, answer)
            elif isinstance(error, NETWORK_ERRORS):
                self._nodes.fell_silent(batch.node, batch.sent_at)
                self._pace.end()
            if error and not isinstance(error, NETWORK_ERRORS):
                for attempt in entry.attempts:
                    if not attempt.waiter.done():
                        attempt.waiter.set_exception(error)
            if is_invalid:
                # One call can make the whole body unreadable, so each is now sent alone.
                self._release(batch, entry)
                entry.sent = False
                self._single.add(entry)
                self._sweep_at = 0
            else:
                self._answer(batch, entry, answer)

    def _heard(self, batch: Batch, entry: Entry, answer: Answer) -> None:
        # A full node is deciding other calls, and asks to be left if another has more room.
        is_working = answer.ticket or batch.calls_in_a_turn
        self._nodes.answered(batch.node, "ok" if is_working else answer.status)
        if batch.calls_in_a_turn and self._client_timeout < SHORT_TIMEOUT:
            self._pace.heard_full(batch.calls_in_a_turn, entry.workspace, answer)
        elif batch.window is self._paced:
            self._pace.end()

    def _copy_overdue(self, now: float) -> None:
        while self._to_copy:
            copy_at, attempt = self._to_copy[0]
            if not attempt.waiter.done():
                if now < copy_at:
                    return
                self._spare.add(Entry(attempt.copy()))
                self._sweep_at = min(self._sweep_at, attempt.send_by)
            self._to_copy.popleft()

    def _answer(self, batch: Batch, entry: Entry, answer: Answer) -> None:
        self._release(batch, entry)
        self._forget(entry)
        for attempt in entry.end(answer):
            attempt.joined_after_send = False
            self.add(attempt)

    def _release(self, batch: Batch, entry: Entry) -> None:
        if not batch.has_answer:
            batch.has_answer = True
            took = time.monotonic() - batch.sent_at
            self._round_trip += (took - self._round_trip) / _ROUND_TRIPS_REMEMBERED
        counts = batch.unanswered_by_workspace
        counts[entry.workspace] = left = counts[entry.workspace] - 1
        if not left:
            batch.window.release_share(entry.workspace)

    def _forget(self, entry: Entry) -> None:
        if self._joinable.get(entry.call.join_key) is entry:
            del self._joinable[entry.call.join_key]

    def _sweep(self, now: float, expired: list[Entry]) -> None:
        times = [math.inf]
        for window in self._windows:
            window.expire(now, expired)
            times += [each.send_by for entry in window.unsent_entries() for each in entry.attempts]
        for batch in self._under_way:
            for index, entry in list(batch.unanswered.items()):
                is_overdue = not entry.expire(now) and batch.may_show_silence(now)
                is_lost = is_overdue and self._nodes.fell_silent(batch.node, batch.sent_at)
                if is_lost and batch.outlives_attempts:
                    # Resends must neither join it nor wait behind it.
                    self._release(batch, batch.unanswered.pop(index))
                    self._forget(entry)
                times += [each.deadline for each in entry.attempts]
        self._sweep_at = min(times)
        self._no_sweep_before = now + _SWEEP_SECONDS + len(times) * _SWEEP_SECONDS_PER_ENTRY
