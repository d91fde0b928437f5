"""What a scope does when answers fail or time passes, from the table that all clients share."""

import json
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from script import ALLOWED, BUSY, GONE, UNKNOWN, URLS, agree, echo_of, refusal, table, until
from tallyhall import Client, Refused, Reservation, Unbilled, _resending, _scope, _tally
from tallyhall._batching.window import MAX_BATCHES_PER_WORKSPACE
from tallyhall._runner import background

NINE = {"tokens": 9}
ANSWERS: dict[str, dict[str, Any]] = {
    "busy": BUSY,
    "unknown": UNKNOWN,
    "released": GONE,
    "lapsed": GONE | {"hold": "expired"},
}


class Node(httpx.MockTransport):
    def __init__(self) -> None:
        super().__init__(self._respond)
        self.answers: dict[str, str] = {}
        self.passed = 0
        self.suspending: object = None
        self.owners: list[str] = []
        # Each by what a resend repeats.
        self.calls: dict[object, str] = {}
        self.bills: dict[object, str] = {}
        self.host_in_use = self.silent_host = ""
        self.taken_in_silence, self.awake = threading.Semaphore(0), threading.Event()

    def _respond(self, request: httpx.Request) -> httpx.Response:
        self.host_in_use = request.url.host
        if request.url.host == self.silent_host:
            self.taken_in_silence.release()
            self.awake.wait(120)
        body = json.loads(request.content)
        calls = body.get("requests") or [body | {"op": request.url.path.removeprefix("/v1/")}]
        answers = [self._answer(it) | echo_of(it) | {"index": i} for i, it in enumerate(calls)]
        lines = "".join(f"{json.dumps(answer)}\n" for answer in answers)
        return httpx.Response(200, text=lines, headers={"Content-Type": "application/x-ndjson"})

    def _answer(self, call: Any) -> dict[str, Any]:
        kind, tokens = call["op"], call.get("amounts", {}).get("tokens", 0)
        if call["workspace"] == "crowd":
            return ALLOWED if kind == "reserve" else agree(call)
        if kind == "report":
            kind = "final" if call.get("final") else "running"
        name = f"{kind} {tokens}"
        said = self.answers.get("finish" if "finish_only" in call else kind, "ok")
        identity = name, call["key"], call["first_sent_at"]
        if said == "suspends":
            if not self.suspending and identity not in self.calls:
                self.suspending, self.passed = identity, self.passed + 85_000
            said = "ok" if identity == self.suspending else "expired"
        self.calls[identity] = name
        if said not in ("ok", "late") and (tokens or said != "no_limit"):
            meter = {"meter": "tokens"} if said == "no_limit" else {}
            return ANSWERS.get(said) or refusal(said) | meter
        if kind == "reserve":
            self.owners.append(call["owner"])
            allowed = ALLOWED | {"replayed": len(self.owners) > 1}
            return allowed if call["owner"] == self.owners[0] else refusal("conflict")
        if kind in ("final", "record"):
            self.bills[name, call["key"]] = name
        return agree(call) | ({"decided_at": "2031-01-01T00:00:00Z"} if said == "late" else {})


class Steps:
    def __init__(self, timeout: str) -> None:
        self.node = Node()
        self._timeout = 2 if timeout == "short" else 60
        self._options: dict[str, Any] = {"key": str(uuid.uuid4()), "ttl": 600}
        self._client, self._scope, self._crowd = self._connect(), ExitStack(), ExitStack()
        self._awaited: list[str] = []
        self._is_droppable = False
        self._threads, self._end = ThreadPoolExecutor(), self._scope.close

    def _connect(self) -> Client:
        return Client(URLS, timeout=self._timeout, transport=self.node)

    def _droppable(self) -> Iterator[Reservation]:
        with self._client.stream_reservation("w", NINE, **self._options) as hold:
            yield hold

    def take(self, step: str) -> None:
        client = self._client
        match step.split():
            case ["open" | "open_plain" as how]:
                scope = client.stream_reservation if how == "open" else client.reservation
                self._hold = self._scope.enter_context(scope("w", NINE, **self._options))
            case ["open_droppable"]:
                self._hold = next(generator := self._droppable())
                self._scope.callback(next, generator, None)
                self._is_droppable = True
            case ["extend", seconds]:
                self._hold.extend(int(seconds))
            case ["refused", status]:
                twin = client.stream_reservation("w", NINE, **self._options)
                with pytest.raises(Refused, match=f"status='{status}'"), twin:
                    pytest.fail("the work ran")
            case ["use" | "stopped", amount]:
                self._hold.use("tokens", int(amount))
            case ["end", status]:
                refused = pytest.raises(Refused, match=f"status='{status}'")
                with nullcontext() if status == "committed" else refused:
                    self._end()
            case ["return"]:
                self._end = self._threads.submit(self._scope.close).result
            case ["silence"]:
                self.node.silent_host = self.node.host_in_use
                for _ in range(MAX_BATCHES_PER_WORKSPACE):
                    self._threads.submit(client.release, "w", "other")
                    assert self.node.taken_in_silence.acquire(timeout=30)
            case ["wake"]:
                self.node.awake.set()
            case ["lines", *amounts]:
                lines = map(json.loads, self._hold.log_lines)
                assert [str(line["amounts"]["tokens"]) for line in lines] == amounts
            case ["fail"]:
                with pytest.raises(KeyError), self._scope:
                    raise KeyError
            case ["close"]:
                with pytest.raises(Unbilled):
                    client.close()
                self._client = self._connect()
            case ["crowd", count]:
                for _ in range(int(count)):
                    self._crowd.enter_context(client.reservation("crowd", NINE, ttl=600))
            case ["pass", seconds]:
                self.node.passed += int(seconds)
            case ["node", kind, answer]:
                self.node.answers[kind] = answer
            case ["await", kind, tokens]:
                if self._is_droppable and kind in ("final", "record"):
                    scope_of_hold = self._hold._scope
                    background().start(scope_of_hold._resend(), scope_of_hold.send)
                self._awaited.append(name := f"{kind} {tokens}")
                until(lambda: [*self.node.calls.values()].count(name) >= self._awaited.count(name))
            case ["settled"]:
                until(lambda: self._hold.settlement)
            case _:
                pytest.fail(f"no step is called {step}")

    def finish(self) -> str:
        self._crowd.close()
        self._client.close()
        return "; ".join(self.node.bills.values())


@pytest.mark.parametrize("row", table("scopes.csv"), ids=lambda row: row[0])
def test_the_table(row: list[str], monkeypatch: pytest.MonkeyPatch) -> None:
    _, timeout, script, bills = row
    steps = Steps(timeout)
    clocks = SimpleNamespace(
        monotonic=lambda: time.monotonic() + steps.node.passed,
        time=lambda: time.time() + steps.node.passed,
    )
    for module in _scope, _tally:
        monkeypatch.setattr(module, "time", clocks)
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.2)
    monkeypatch.setattr(_resending, "COPY_SECONDS", 0.2)
    for step in script.split("; "):
        steps.take(step)
    assert steps.finish() == bills
