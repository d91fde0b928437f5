"""One HTTP request, and the reading of its response. A lone call goes to its own endpoint."""

import json
import math
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any

import httpx

from tallyhall._answers import Answer
from tallyhall._batching.entry import Entry
from tallyhall._batching.window import Window
from tallyhall._call_numbers import numbers_header
from tallyhall._nodes import LEAST_SILENCE_SECONDS, Nodes
from tallyhall._replies import REFUSALS_UNREAD, read_body, read_failure

_NDJSON = "application/x-ndjson"
# A little more than the 2 s after which a node answers that it could not decide.
_MAX_SECONDS = 2.25
# In seconds. A client with a shorter timeout does not hang up when that has passed.
SHORT_TIMEOUT = 1.0
# By a call's earlier timeouts. One means a silent node, but more mean a node beside a far leader.
_GROWTH = (1, 1, 3, 9)

Answers = Iterator[tuple[Entry, Answer]]


def growth_after(timeouts: int) -> int:
    return _GROWTH[min(timeouts, len(_GROWTH) - 1)]


class Batch:
    def __init__(
        self,
        window: Window,
        entries: list[Entry],
        nodes: Nodes,
        node: str,
        now: float,
        client_timeout: float,
    ):
        self.window, self.entries, self.node = window, entries, node
        self._nodes = nodes
        self.sent_at = now
        self.has_answer = False
        # The most calls that a full node allows a batch. It is 0 while the node has room.
        self.calls_in_a_turn = 0
        self.unanswered = dict(enumerate(entries))
        self.unanswered_by_workspace = Counter(entry.workspace for entry in entries)
        self.deadline = max(attempt.deadline for entry in entries for attempt in entry.attempts)
        timeouts = max(attempt.timeouts for entry in entries for attempt in entry.attempts)
        self.timeout = _MAX_SECONDS * growth_after(timeouts)
        # Hanging up would cost a connection, whose handshake may never fit in such a timeout.
        call = entries[0].call
        self.outlives_attempts = client_timeout < SHORT_TIMEOUT and (
            call.is_decision or call.is_read
        )
        if self.outlives_attempts:
            self.deadline = now + self.timeout
        self.timeout = min(self.timeout, self.deadline - now)
        if len(entries) == 1:
            [entry] = entries
            self.method, self.path = entry.call.method, entry.call.path
            self.headers, self.content = entry.headers, entry.content.encode()
        else:
            items = ",".join([f'{{"op":"{each.call.op}",{each.content[1:]}' for each in entries])
            self.method, self.path = "POST", "/v1/batch"
            self.headers, self.content = {"Accept": _NDJSON}, f'{{"requests":[{items}]}}'.encode()
        numbers = numbers_header([entry.call.number for entry in entries])
        self.headers = self.headers | numbers | nodes.headers_for(self.node)
        if call.is_decision:
            self.headers["Tallyhall-Timeout"] = str(math.ceil(min(client_timeout, 60) * 1000))
        if window.pace:
            self.headers["Tallyhall-Paced"] = "true"
        self._code = 0
        self.streams = False
        self.unread = bytearray()

    def may_show_silence(self, now: float) -> bool:
        return not self.outlives_attempts or now - self.sent_at >= LEAST_SILENCE_SECONDS

    def needs_sweeps(self) -> bool:
        """Otherwise its own timeout ends its one attempt in time."""
        return self.outlives_attempts or len(self.entries) > 1 or len(self.entries[0].attempts) > 1

    def begin(self, code: int, headers: Mapping[str, str]) -> None:
        """The headers' names are in lower case."""
        self._nodes.saw_epoch(headers.get("tallyhall-epoch", ""))
        if "tallyhall-elsewhere" in headers:
            self._nodes.asked_to_leave(self.node)
        if re.fullmatch("[0-9]{1,9}", full := headers.get("tallyhall-full", "")):
            self.calls_in_a_turn = int(full)
        self._code = code
        has_lines = headers.get("content-type", "").startswith(_NDJSON)
        self.streams = code == 200 and len(self.entries) > 1 and has_lines

    def read(self, data: bytes) -> Answers:
        """The answers that this piece of the body completes."""
        self.unread += data
        if not self.streams or b"\n" not in data:
            return
        lines, _, self.unread = self.unread.rpartition(b"\n")
        for body in _parse(b"[" + lines.replace(b"\n", b",") + b"]") or ():
            index = body.get("index") if isinstance(body, dict) else None
            if type(index) is int and (entry := self.unanswered.pop(index, None)):
                yield entry, read_body(body, 200, self.node, entry.call)

    def finish(self, error: Exception | None) -> tuple[list[tuple[Entry, Answer]], bool]:
        """Answers the rest. Also says whether the node found the batch as a whole `invalid`."""
        rest, self.unanswered = list(self.unanswered.values()), {}
        if isinstance(error, (TimeoutError, httpx.ReadTimeout)):
            for entry in rest:
                for attempt in entry.attempts:
                    attempt.timeouts += 1
        if error or self.streams:
            error = error or EOFError("the response ended early")
            return [(each, read_failure(error, self.node, each.call)) for each in rest], False
        body = _parse(self.unread)
        if body is None or (len(rest) > 1 and not _refuses_batch(body)):
            body = self.unread[:200].decode(errors="replace")
        answers = [(each, read_body(body, self._code, self.node, each.call)) for each in rest]
        return answers, len(rest) > 1 and answers[0][1].status == "invalid"


class Probe(Batch):
    """Asks the client's own node whether it is ready again, so that no call has to find out."""

    def __init__(self, nodes: Nodes, now: float) -> None:
        self._nodes, self.node, self.entries = nodes, nodes.own, []
        self.method, self.path, self.content = "GET", "/health/ready", b""
        self.headers = nodes.headers_for(nodes.own)
        self.timeout, self.deadline = _MAX_SECONDS, now + _MAX_SECONDS
        self.streams, self.unread = False, bytearray()

    def begin(self, code: int, headers: Mapping[str, str]) -> None:
        if code == 200:
            self._nodes.current = self.node


def _refuses_batch(body: Any) -> bool:
    return isinstance(body, dict) and body.get("status") in REFUSALS_UNREAD


def _parse(text: bytes | bytearray) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return None
