"""Histories that a real cluster cannot be made to produce on demand."""

import asyncio
import json
from typing import Any

import httpx
import pytest
from tallyhall import AsyncClient, Client

ONE = {"tokens": 1}
ALLOWED = {"status": "allowed", "hold": "open"}
BUSY = {"status": "busy", "retry_after_ms": 1}
LOST = httpx.ReadError("reset")


class Script(httpx.MockTransport):
    """Gives these outcomes in order, and the last one from then on."""

    def __init__(self, *outcomes: object) -> None:
        super().__init__(self._answer)
        self.outcomes = outcomes
        self.requests: list[httpx.Request] = []

    def _answer(self, request: httpx.Request) -> httpx.Response:
        outcome = self.outcomes[min(len(self.requests), len(self.outcomes) - 1)]
        self.requests.append(request)
        if isinstance(outcome, Exception):
            raise outcome
        return httpx.Response(200, json=outcome)

    def client(self, timeout: float = 60) -> Client:
        return Client(["http://a.invalid", "http://b.invalid"], timeout=timeout, transport=self)

    def bodies(self) -> list[Any]:
        return [json.loads(request.content) for request in self.requests]


def test_a_lost_answer_is_asked_for_again_unchanged_at_another_node() -> None:
    script = Script(LOST, ALLOWED)
    answer = script.client().charge("w", ONE)
    first, second = script.bodies()
    assert answer.allowed
    assert first == second
    assert first["key"] == answer.key
    assert "first_sent_at" in first
    assert script.requests[0].url != script.requests[1].url


@pytest.mark.parametrize("doubt", [LOST, {"status": "unknown"}, "Bad Gateway", {"status": 502}])
@pytest.mark.parametrize("later", [BUSY, {"status": "unauthorized"}, httpx.ConnectError("no")])
def test_no_refusal_speaks_for_an_attempt_in_doubt(doubt: object, later: object) -> None:
    script = Script(doubt, later)
    answer = script.client(timeout=0.1).charge("w", ONE)
    assert answer.status == "unknown"
    assert not answer
    assert script.bodies()[-1]["finish_only"]


def test_a_call_that_never_arrived_is_busy_and_its_key_stays_open() -> None:
    script = Script(httpx.ConnectError("refused"))
    assert script.client(timeout=0.1).charge("w", ONE).status == "busy"
    assert not any(body["finish_only"] for body in script.bodies())


def test_a_hint_is_obeyed(monkeypatch: pytest.MonkeyPatch) -> None:
    sleeps: list[float] = []
    monkeypatch.setattr("time.sleep", sleeps.append)
    assert Script({"status": "moving", "retry_after_ms": 700}, ALLOWED).client().charge("w", ONE)
    assert sleeps == [0.7]


def test_a_change_of_limit_in_doubt_is_resent_under_a_key_of_its_own() -> None:
    script = Script(LOST, {"status": "ok"}, LOST, {"status": "ok"})
    assert script.client().put_limit("w", "tokens", 5, "day", if_version=1).status == "ok"
    assert script.client().delete_limit("w", "tokens").status == "ok"
    put, put_again, delete, delete_again = (r.headers["Idempotency-Key"] for r in script.requests)
    assert put == put_again != delete == delete_again


def test_a_cancelled_task_still_commits_what_it_used() -> None:
    script = Script(ALLOWED, {"status": "committed"})

    async def stream() -> None:
        client = AsyncClient("http://a.invalid", transport=script)
        async with asyncio.timeout(None) as limit, client.reservation("w", {"tokens": 9}) as hold:
            hold.use("tokens", 4)
            limit.reschedule(0)
            await asyncio.Event().wait()

    with pytest.raises(TimeoutError):
        asyncio.run(stream())
    assert script.requests[1].url.path == "/v1/commit"
    assert script.bodies()[1]["amounts"] == {"tokens": 4}
