"""One HTTP request, and the reading of its response. A lone call goes to its own endpoint."""

import json
from collections import Counter
from collections.abc import Iterator
from typing import Any

from tallyhall._answers import Answer
from tallyhall._batching.entry import Entry
from tallyhall._batching.window import Window
from tallyhall._replies import read_body, read_failure

_NDJSON = "application/x-ndjson"
# A little more than the 2 s after which a node answers that it could not decide.
_MAX_SECONDS = 2.25
_REFUSALS_OF_A_BATCH = ("moving", "busy", "unknown", "invalid", "unauthorized", "forbidden")

Answers = Iterator[tuple[Entry, Answer]]


class Batch:
    def __init__(self, window: Window, entries: list[Entry], node: str, now: float) -> None:
        self.window, self.entries, self.node = window, entries, node
        self.unanswered = dict(enumerate(entries))
        self.unanswered_by_workspace = Counter(entry.workspace for entry in entries)
        self.deadline = max(attempt.deadline for entry in entries for attempt in entry.attempts)
        self.timeout = min(self.deadline - now, _MAX_SECONDS)
        if len(entries) == 1:
            [entry] = entries
            self.method, self.path = entry.call.method, entry.call.path
            self.headers, self.content = entry.headers, entry.content.encode()
        else:
            items = ",".join([f'{{"op":"{each.call.op}",{each.content[1:]}' for each in entries])
            self.method, self.path = "POST", "/v1/batch"
            self.headers, self.content = {"Accept": _NDJSON}, f'{{"requests":[{items}]}}'.encode()
        self._code = 0
        self._streams = False
        self._unread = bytearray()

    def begin(self, code: int, content_type: str) -> None:
        self._code = code
        self._streams = code == 200 and len(self.entries) > 1 and content_type.startswith(_NDJSON)

    def read(self, data: bytes) -> Answers:
        """The answers that this piece of the body completes."""
        self._unread += data
        if not self._streams or b"\n" not in data:
            return
        lines, _, self._unread = self._unread.rpartition(b"\n")
        for body in _parse(b"[" + lines.replace(b"\n", b",") + b"]") or ():
            index = body.get("index") if isinstance(body, dict) else None
            if type(index) is int and (entry := self.unanswered.pop(index, None)):
                yield entry, read_body(body, 200, self.node, entry.call)

    def finish(self, error: Exception | None) -> tuple[list[tuple[Entry, Answer]], bool]:
        """Answers the rest. Also says whether the node found the batch as a whole `invalid`."""
        rest, self.unanswered = list(self.unanswered.values()), {}
        if error or self._streams:
            error = error or EOFError("the response ended early")
            return [(each, read_failure(error, self.node, each.call)) for each in rest], False
        body = _parse(self._unread)
        if body is None or (len(rest) > 1 and not _applies_to(body, len(rest))):
            body = self._unread[:200].decode(errors="replace")
        # Nodes of 0.1.0 do not stream.
        is_list = len(rest) > 1 and isinstance(body, dict) and "answers" in body
        answers = [
            (entry, read_body(item, self._code, self.node, entry.call))
            for entry, item in zip(
                rest, body["answers"] if is_list else [body] * len(rest), strict=True
            )
        ]
        return answers, len(rest) > 1 and not is_list and answers[0][1].status == "invalid"


def _applies_to(body: Any, count: int) -> bool:
    """Whether a plain JSON body has an answer for each of that many calls, or refuses them all."""
    if not isinstance(body, dict):
        return False
    if "answers" in body:
        return isinstance(body["answers"], list) and len(body["answers"]) == count
    return body.get("status") in _REFUSALS_OF_A_BATCH


def _parse(text: bytes | bytearray) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return None
