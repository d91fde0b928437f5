"""A transport that answers as a test says."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import httpx
from tallyhall import AsyncClient, Bill, Client, _nodes, _resending
from tallyhall._batching import batcher, entry
from tallyhall._http import async_sender, blocking_sender, lines

# A scripted answer is never late, however crowded the machine.
entry.LATE_ANSWER_SECONDS = 60
# Those that read a call's deadline.
TIMED_MODULES = _resending, batcher, entry, _nodes, async_sender, blocking_sender, lines

AT = "2027-01-01T00:00:00Z"
ONE = {"tokens": 1}
ALLOWED = {"status": "allowed", "decided_at": AT, "hold": "open", "expires_at": AT}
COMMITTED = {"status": "committed", "amounts": ONE}
REPORTED = {"status": "reported", "amounts": ONE, "hold": "open", "expires_at": AT}
EXTENDED = {"status": "extended", "expires_at": AT}
GONE = {"status": "conflict", "message": "no", "hold": "released"}
RELEASED = {"status": "released"}
BUSY = {"status": "busy", "message": "busy", "retry_after_ms": 1}
UNKNOWN = BUSY | {"status": "unknown"}
LOST = httpx.ReadError("reset")
URLS = ["http://a.invalid", "http://b.invalid"]


def table(name: str) -> list[list[str]]:
    """The rows of a table that all clients share."""
    rows = (Path(__file__).parents[2] / "conformance" / name).read_text().splitlines()
    return [row.split(",") for row in rows if not row.startswith("#")]


def refusal(status: str) -> dict[str, str]:
    return {"status": status, "message": "no"}


def agree(body: dict[str, Any]) -> dict[str, Any]:
    """To any call of a scope after its reserve."""
    if "amounts" not in body:
        return EXTENDED if "ttl_ms" in body else RELEASED
    return (REPORTED if "ttl_ms" in body else COMMITTED) | {"amounts": body["amounts"]}


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def echo_of(call: dict[str, Any]) -> dict[str, Any]:
    return {name: call[name] for name in ("workspace", "key") if name in call}


class Script(httpx.MockTransport):
    """Gives these outcomes in order, and the last one from then on.

    An outcome is an error, a body, an HTTP code with a body, or a function of the request's body.
    """

    def __init__(self, *outcomes: object) -> None:
        super().__init__(self._answer)
        self.outcomes = outcomes
        self.echoes = True
        self.requests: list[httpx.Request] = []

    def _answer(self, request: httpx.Request) -> httpx.Response:
        outcome = self.outcomes[min(len(self.requests), len(self.outcomes) - 1)]
        self.requests.append(request)
        if callable(outcome):
            outcome = outcome(json.loads(request.content))
        if isinstance(outcome, Exception):
            raise outcome
        code, body = outcome if isinstance(outcome, tuple) else (200, outcome)
        if self.echoes and isinstance(body, dict) and request.method == "POST":
            in_path = (
                {"workspace": request.url.path.split("/")[3]}
                if "/limits/" in request.url.path
                else {}
            )
            body = body if echo_of(body) else in_path | echo_of(json.loads(request.content)) | body
        return httpx.Response(code, json=body)

    def client(self, timeout: float = 60) -> Client:
        self.keep_time_if_short(timeout)
        return Client(URLS, timeout=timeout, transport=self)

    def async_client(self, timeout: float = 60) -> AsyncClient:
        self.keep_time_if_short(timeout)
        return AsyncClient(URLS, timeout=timeout, transport=self)

    def keep_time_if_short(self, timeout: float) -> None:
        """Each request takes 10 ms and nothing else takes any, however crowded the machine."""
        if timeout < 1:
            start = time.monotonic()
            clock = SimpleNamespace(monotonic=lambda: start + 0.01 * len(self.requests))
            for module in TIMED_MODULES:
                vars(module)["time"] = clock

    def bodies(self) -> list[Any]:
        return [json.loads(request.content) for request in self.requests]

    def reports(self, *, final: bool) -> list[int]:
        """The totals of `tokens`."""
        sent = [json.loads(it.content) for it in self.requests if it.url.path == "/v1/report"]
        return [body["amounts"]["tokens"] for body in sent if body.get("final", False) == final]

    def calls(self) -> list[str]:
        return [request.url.path.removeprefix("/v1/") for request in self.requests]


def start_of_logged(bill: Bill) -> str:
    """A bill as the log shows it, up to its time."""
    return repr(bill).replace("first_sent_at=None)", "first_sent_at='2")
