"""Histories that a real cluster cannot be made to produce on demand."""

import json
import math
from concurrent.futures import Future
from typing import Any

import httpx
import pytest
from script import ALLOWED, BUSY, LOST, ONE, UNKNOWN, URLS, Script, refusal
from tallyhall import Answer, Client
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._nodes import Nodes

LIMIT = {
    "status": "ok",
    "name": "tokens",
    "limit": 5,
    "period": "day",
    "meter": "tokens",
    "time_zone": "UTC",
    "version": 2,
}
REFUSALS = ["no_limit", "too_old", "mismatch", "invalid", "unauthorized", "forbidden"]


def test_a_lost_answer_is_asked_for_again_unchanged_at_another_node() -> None:
    script = Script(LOST, ALLOWED)
    answer = script.client().charge("w", ONE)
    first, second = script.bodies()
    assert answer.allowed
    assert first == second
    assert first["key"] == answer.key
    assert "first_sent_at" in first
    assert script.requests[0].url != script.requests[1].url


@pytest.mark.parametrize("doubt", [LOST, UNKNOWN, "Bad Gateway", {"status": 502}])
@pytest.mark.parametrize("later", [BUSY, *map(refusal, REFUSALS), httpx.ConnectError("no")])
def test_no_refusal_speaks_for_an_attempt_in_doubt(doubt: object, later: object) -> None:
    script = Script(doubt, later)
    answer = script.client(timeout=0.1).charge("w", ONE)
    assert answer.status == "unknown"
    assert not answer
    assert script.bodies()[-1]["finish_only"]


def test_no_pause_outlasts_the_deadline() -> None:
    script = Script(BUSY | {"retry_after_ms": 600}, ALLOWED)
    assert script.client(timeout=0.5).charge("w", ONE).status == "busy"
    assert len(script.requests) == 1


def test_a_call_that_never_arrived_is_busy_and_its_key_stays_open() -> None:
    script = Script(httpx.ConnectError("refused"))
    assert script.client(timeout=0.1).charge("w", ONE).status == "busy"
    assert not any("finish_only" in body for body in script.bodies())


def test_a_hint_is_obeyed(monkeypatch: pytest.MonkeyPatch) -> None:
    sleeps: list[float] = []
    monkeypatch.setattr("time.sleep", sleeps.append)
    assert (
        Script(BUSY | {"status": "moving", "retry_after_ms": 700}, ALLOWED)
        .client()
        .charge("w", ONE)
    )
    assert sleeps == [0.7]


def test_a_change_of_limit_in_doubt_is_resent_under_a_key_of_its_own() -> None:
    script = Script(LOST, LIMIT, LOST, LIMIT)
    assert script.client().put_limit("w", "tokens", 5, "day", if_version=1).status == "ok"
    assert script.client().delete_limit("w", "tokens").status == "ok"
    put, put_again, delete, delete_again = (r.headers["Idempotency-Key"] for r in script.requests)
    assert put == put_again != delete == delete_again


def test_each_attempt_at_a_change_has_a_ticket_of_its_own() -> None:
    script = Script(BUSY | {"ticket": "7"}, BUSY, BUSY | {"ticket": "8"}, LIMIT)
    assert script.client().put_limit("w", "tokens", 5, "day").status == "ok"
    assert [r.headers["Tallyhall-Ticket"] for r in script.requests] == ["none", "7", "none", "8"]


def test_a_refusal_after_doubt_is_followed_at_once_by_finish_only() -> None:
    script = Script(LOST, refusal("no_limit"), {"status": "voided"})
    assert script.client().charge("w", ONE).status == "voided"
    assert [body.get("finish_only") for body in script.bodies()] == [None, None, True]


@pytest.mark.parametrize("outcome", [LOST, {"status": "taken_back", "amount": 5}])
def test_a_take_back_answers_with_the_key_that_resends_it(outcome: object) -> None:
    answer = Script(outcome).client(timeout=0.1).take_back("a/../w", "tokens", "clé 1")
    assert (answer.key, answer.status == "invalid") == ("clé 1", False)


@pytest.mark.parametrize(
    "reply",
    [
        (504, {"status": "error", "message": "upstream timed out"}),
        (502, refusal("invalid")),
        (504, BUSY),
        (503, refusal("busy")),
        (404, refusal("not_found")),
        (429, refusal("denied")),
        (500, ALLOWED),
        (302, ALLOWED),
        {"status": "ok"},
        {"status": "allowed"},
        {"status": ["allowed"]},
        BUSY | {"retry_after_ms": "soon"},
        ALLOWED | {"workspace": "w", "key": "other"},
        ALLOWED | {"workspace": "other", "key": "k"},
        ALLOWED | {"workspace": "w"},
        [ALLOWED],
        None,
    ],
)
def test_what_is_not_the_answer_to_this_call_leaves_it_in_doubt(reply: object) -> None:
    assert Script(reply, BUSY).client(timeout=0.1).charge("w", ONE, key="k").status == "unknown"
    answer = Script(reply, ALLOWED | {"workspace": "w", "key": "k", "replayed": True})
    assert answer.client().charge("w", ONE, key="k").replayed


def test_a_health_page_is_not_a_change_of_limit() -> None:
    client = Script({"status": "ok"}).client(timeout=0.1)
    assert client.put_limit("w", "tokens", 1, "day").status == "unknown"


def test_arguments_are_not_converted() -> None:
    script = Script(ALLOWED)
    client: Any = script.client()
    for amounts in ({None: 1}, {1: 1}, [("tokens", 1), ("tokens", 0)]):
        with pytest.raises(TypeError, match="amounts must"):
            client.charge("w", amounts)
    with pytest.raises(TypeError, match="ttl must"):
        client.reserve("w", ONE, ttl=True)
    for name in (None, b"w", 7, "", ".", ".."):
        assert client.usage(name).status == client.delete_limit("w", name).status == "invalid"
    assert script.requests == []


@pytest.mark.parametrize(
    ("reply", "status"), [(ALLOWED, "unknown"), ((401, refusal("unauthorized")), "unauthorized")]
)
def test_only_a_call_turned_away_unread_may_lack_its_echo(reply: object, status: str) -> None:
    script = Script(reply)
    script.echoes = False
    assert script.client(timeout=0.3).charge("w", ONE).status == status


@pytest.mark.parametrize(
    ("silence", "seconds"),
    [
        (httpx.ReadTimeout("slow"), [2.25, 2.25, 6.75, 20.25, 20.25, 2.25]),
        (httpx.ConnectTimeout("gone"), [2.25] * 6),
    ],
)
def test_a_call_that_nodes_take_and_do_not_answer_in_time_gets_longer(
    silence: Exception, seconds: list[float]
) -> None:
    script = Script(*[silence] * 4, ALLOWED)
    client = script.client(timeout=600)
    assert client.charge("w", ONE)
    assert client.charge("w", ONE)
    assert [request.extensions["timeout"]["read"] for request in script.requests] == seconds


def test_a_call_that_gets_longer_takes_no_other_along() -> None:
    batcher = Batcher(Nodes(URLS))
    for key, timeouts in (("slow", 2), ("new", 0)):
        call = Call("charge", "POST", (), {"workspace": "w", "key": key})
        attempt = Attempt(call, json.dumps(call.body), {}, math.inf, math.inf, False, timeouts)
        attempt.waiter = Future[Answer]()
        batcher.add(attempt)
    batches = iter(batcher.take, None)
    seconds = {each.call.key: batch.timeout for batch in batches for each in batch.entries}
    assert seconds == {"slow": 6.75, "new": 2.25}


def test_a_dotted_workspace_goes_in_the_query() -> None:
    script = Script({"status": "ok", "usage": []})
    assert script.client().usage("../..")
    assert script.requests[0].url.raw_path == b"/v1/workspaces/-/usage?workspace=..%2F.."


def test_a_ticket_is_no_success_and_is_used_at_once() -> None:
    ticket = {"status": "ticket", "ticket": "7", "message": "resend"}
    script = Script(ticket, refusal("conflict"))
    assert script.client().delete_limit("w", "tokens").status == "conflict"
    sent = [(it.headers["tallyhall-ticket"], it.headers["prefer"]) for it in script.requests]
    assert sent == [("none", "ticket-ok"), ("7", "ticket-ok")]
    assert Script(ticket).client(timeout=0.2).delete_limit("w", "t").status in ("busy", "unknown")


def test_the_highest_epoch_goes_with_every_request() -> None:
    epochs, sent = iter(["0", "3", "2", "x", ""]), []

    def answer(request: httpx.Request) -> httpx.Response:
        sent.append(request.headers.get("tallyhall-epoch"))
        headers = {"Tallyhall-Epoch": next(epochs)}
        return httpx.Response(200, json={"status": "ok", "usage": []}, headers=headers)

    client = Client("http://a.invalid", transport=httpx.MockTransport(answer))
    assert all(client.usage("w") for _ in range(5))
    assert sent == [None, None, "3", "3", "3"]


@pytest.mark.parametrize("status", [*REFUSALS, "not_found"])
def test_a_refused_copy_leaves_its_original_to_wait(status: str) -> None:
    original = Attempt(Call("extend", "POST", (), {}), "", {}, math.inf, math.inf, False)
    original.waiter = Future[Answer]()
    refused: Any = status
    original.copy().end(Answer(refused, "k", "refused"))
    assert not original.waiter.done()
