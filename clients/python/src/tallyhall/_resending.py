"""When to send, wait and give up. It does no I/O, so both clients run the same rules."""

import json
import random
import time
import uuid
from collections.abc import Generator, Sequence
from dataclasses import dataclass

from tallyhall._answers import UNDECIDED, Answer
from tallyhall._call import Call
from tallyhall._replies import Outcome, read_reply

_ATTEMPT_SECONDS = 2.0
_FINISH_SECONDS = 2.0
_FIRST_PAUSE_SECONDS = 0.01
_MAX_PAUSE_SECONDS = 0.5


@dataclass(frozen=True)
class Send:
    method: str
    url: str
    headers: dict[str, str]
    content: str | None
    timeout: float


# Yields what to send or how many seconds to sleep; is sent the outcome; returns the answer.
Steps = Generator[Send | float, Outcome, Answer]


class Resender:
    """Stays with one node until it fails or refuses, then tries the next."""

    def __init__(self, urls: str | Sequence[str], timeout: float) -> None:
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or not all(u.startswith(("http://", "https://")) for u in self._urls):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:7400, not {urls!r}")
        if not timeout > 0:
            raise ValueError("timeout must be a positive number of seconds")
        self._timeout = timeout
        self._node = random.randrange(len(self._urls))

    def steps(self, call: Call) -> Steps:
        if problem := call.problem():
            return Answer("invalid", call.key, problem)
        answer = yield from self._resend(call, self._timeout, in_doubt=False)
        if answer.status == "unknown" and call.op in ("charge", "reserve"):
            seconds = min(self._timeout, _FINISH_SECONDS)
            answer = yield from self._resend(call.finish_only(), seconds, in_doubt=True)
        return answer

    def _resend(self, call: Call, seconds: float, *, in_doubt: bool) -> Steps:
        deadline = time.monotonic() + seconds
        content = None if call.body is None else json.dumps(call.body)
        # So that a late copy of a change of limit cannot undo a later change.
        is_change = call.method in ("PUT", "DELETE")
        headers = {"Idempotency-Key": str(uuid.uuid4())} if is_change else {}
        backoff = _FIRST_PAUSE_SECONDS
        while True:
            node = self._node
            url = self._urls[node]
            timeout = min(seconds, _ATTEMPT_SECONDS)
            outcome = yield Send(call.method, url + call.path, headers, content, timeout)
            answer = read_reply(outcome, url, call)
            if answer.status not in UNDECIDED:
                if not in_doubt or _resolves_doubt(answer, call):
                    return answer
                break
            in_doubt = in_doubt or answer.status == "unknown"
            self._node = (node + 1) % len(self._urls)
            pause = max(answer.retry_after_ms / 1000, random.uniform(backoff / 2, backoff))
            backoff = min(2 * backoff, _MAX_PAUSE_SECONDS)
            # A shorter attempt would probably time out, and end `unknown` instead of `busy`.
            seconds = deadline - time.monotonic() - pause
            if seconds < 0.05:
                break
            yield pause
        if in_doubt and answer.status != "unknown":
            message = (
                "the outcome is unknown: an earlier attempt may still take effect, though a later "
                f"one was refused ({answer.status}: {answer.message}); resend the same key"
            )
            return Answer("unknown", call.key, message)
        return answer


def _resolves_doubt(answer: Answer, call: Call) -> bool:
    """True if the answer comes from the key's record, which also governs a late attempt."""
    if answer.status == "conflict":
        return not call.segments
    return call.is_read or bool(answer) or answer.status in ("denied", "voided", "expired")
