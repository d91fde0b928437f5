"""When to send, wait and give up. It does no I/O, so both clients run the same rules."""

import json
import random
import time
import uuid
from collections.abc import Generator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import httpx

from tallyhall._answers import Answer, parse_answer

_ATTEMPT_SECONDS = 2.0
_FINISH_SECONDS = 2.0
_FIRST_PAUSE_SECONDS = 0.01
_MAX_PAUSE_SECONDS = 0.5
_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


@dataclass(frozen=True)
class Call:
    """One request to the API."""

    method: str
    path: str
    body: dict[str, Any] | None = None

    @property
    def key(self) -> str | None:
        return self.body.get("key") if self.body else None


@dataclass(frozen=True)
class Send:
    method: str
    url: str
    headers: dict[str, str]
    content: str | None
    timeout: float


Outcome = httpx.Response | httpx.RequestError | None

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
        answer = yield from self._resend(call, self._timeout, in_doubt=False)
        if answer.status == "unknown" and call.body and call.path in ("/v1/charge", "/v1/reserve"):
            finish = replace(call, body=call.body | {"finish_only": True})
            seconds = min(self._timeout, _FINISH_SECONDS)
            answer = yield from self._resend(finish, seconds, in_doubt=True)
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
            answer = _read(outcome, url, call)
            if in_doubt and answer.status in ("unauthorized", "forbidden"):
                break
            if answer.status not in ("moving", "busy", "unknown"):
                return answer
            in_doubt = in_doubt or answer.status == "unknown"
            self._node = (node + 1) % len(self._urls)
            pause = max(answer.retry_after_ms / 1000, random.uniform(backoff / 2, backoff))
            backoff = min(2 * backoff, _MAX_PAUSE_SECONDS)
            # An attempt with next to no time would only turn a refusal into doubt.
            seconds = deadline - time.monotonic() - pause
            if seconds < 0.05:
                break
            yield pause
        if in_doubt and answer.status != "unknown":
            message = "an earlier attempt may have been decided; resend the same key"
            return Answer("unknown", call.key, message)
        return answer


def _read(outcome: Outcome, url: str, call: Call) -> Answer:
    if isinstance(outcome, _NEVER_SENT):
        return Answer("busy", call.key, f"{url} could not be reached: {outcome!r}")
    if not isinstance(outcome, httpx.Response):
        return Answer("unknown", call.key, f"no answer came from {url}: {outcome!r}")
    try:
        body = outcome.json()
        if isinstance(body["status"], str):
            return parse_answer(body, call.key)
    except (ValueError, TypeError, KeyError):
        pass
    # A proxy's error page says nothing of what the node behind it did.
    return Answer("unknown", call.key, f"{url} gave HTTP {outcome.status_code}, not an answer")
