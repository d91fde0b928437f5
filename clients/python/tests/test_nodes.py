"""Which node and which connection get a call, when some are silent."""

import asyncio
import logging
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import ExitStack

import httpx
import pytest
from script import ALLOWED, COMMITTED, LOST, ONE, UNKNOWN, Script
from tallyhall import Answer, AsyncClient, Client
from tallyhall._batching import batch, entry
from tallyhall._batching.batcher import Batcher
from tallyhall._call import Call
from tallyhall._nodes import Nodes

URLS = ["http://a", "http://b", "http://c"]


def test_refusals_do_not_lead_back_to_a_silent_node(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("time.monotonic", lambda: 100.0)
    nodes = Nodes(URLS)
    dead = nodes.current
    nodes.fell_silent(dead, 98)
    for _ in range(4):
        working = nodes.current
        nodes.answered(working, "allowed")
        nodes.answered(working, "moving")
        nodes.fell_silent(working, 98)
        assert nodes.current == working
        nodes.answered(working, "busy")
        assert nodes.current not in (working, dead)


def test_a_node_is_left_for_refusals_only_once_they_match_its_decisions(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("time.monotonic", lambda: 100.0)
    nodes = Nodes(URLS)
    for _ in range(1_000):
        nodes.answered(nodes.own, "allowed")
    for _ in range(99):
        nodes.answered(nodes.own, "busy")
    assert nodes.current == nodes.own
    nodes.answered(nodes.own, "unknown")
    assert nodes.current != nodes.own


@pytest.mark.parametrize("op", ["charge", "reserve"])
def test_a_request_outlives_a_short_timeout_until_its_node_falls_silent(
    monkeypatch: pytest.MonkeyPatch, op: str
) -> None:
    batcher = Batcher(nodes := Nodes(URLS), 0.1)

    def charge_at(now: float) -> tuple[Future[Answer], batch.Batch | None]:
        monkeypatch.setattr("time.monotonic", lambda: now)
        batcher.take()
        call = Call(op, "POST", (), {"workspace": "w", "key": "k"})
        attempt = entry.Attempt(call, "{}", {}, now + 0.09, now + 0.1, False)
        attempt.waiter = answer = Future[Answer]()
        batcher.add(attempt)
        return answer, batcher.take()

    first, kept = charge_at(100)
    assert kept
    assert kept.timeout > 2
    assert batcher.wake_at() <= 100.1

    _, resent = charge_at(100.2)
    assert first.result(0).status == "unknown"
    assert (resent is None) == (op == "charge")

    _, moved = charge_at(100.6)
    assert moved
    assert moved.node != nodes.own


@pytest.mark.parametrize(("trip", "send_by"), [(0.04, 0.05), (2.0, 0.025)])
def test_an_impatient_call_waits_only_while_a_round_trip_fits(
    monkeypatch: pytest.MonkeyPatch, trip: float, send_by: float
) -> None:
    batcher, clock = Batcher(Nodes(URLS), 0.1), [0.0]
    monkeypatch.setattr("time.monotonic", lambda: clock[0])

    def check() -> tuple[float, batch.Batch]:
        call = Call("check", "POST", (), {"workspace": "w"})
        attempt = entry.Attempt(call, "{}", {}, clock[0] + 0.09, clock[0] + 0.1, False)
        attempt.waiter = Future[Answer]()
        batcher.add(attempt)
        sent = batcher.take()
        assert sent
        return attempt.send_by - clock[0], sent

    for _ in range(100):
        _, sent = check()
        clock[0] += trip
        batcher.ended(sent, None)
    assert check()[0] == pytest.approx(0.09), "nothing is under way, so it leaves at once"
    clock[0] += 0.01
    assert check()[0] == pytest.approx(send_by, rel=0.01)


def test_a_node_that_decides_nothing_is_left_even_for_a_silent_one() -> None:
    nodes = Nodes(URLS[:2])
    nodes.fell_silent(silent := nodes.current, 0)
    nodes.answered(nodes.current, "moving")
    assert nodes.current == silent


def test_a_client_leaves_the_nodes_that_ask_and_stays_with_the_last() -> None:
    hosts: list[str] = []

    def ask_to_leave(request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        body = {"status": "ok", "limits": []}
        return httpx.Response(200, json=body, headers={"Tallyhall-Elsewhere": "true"})

    client = Client(URLS, transport=httpx.MockTransport(ask_to_leave))
    assert all(client.limits("w") for _ in range(5))
    assert sorted(hosts[:3]) == ["a", "b", "c"]
    assert hosts[3:] == [hosts[2]] * 2


def test_a_node_that_asked_to_be_left_is_not_probed_but_beats_a_silent_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("time.monotonic", lambda: 100.0)
    nodes = Nodes(URLS)
    first, second, third = nodes.urls
    nodes.asked_to_leave(first)
    assert not nodes.begins_probe(1_000)
    nodes.fell_silent(second, 98)
    nodes.fell_silent(third, 98)
    assert nodes.current == first


def test_the_clients_that_leave_one_node_go_to_different_ones() -> None:
    moves = {(nodes.current, nodes.spare(100)) for nodes in (Nodes(URLS) for _ in range(500))}
    assert len(moves) == 6


@pytest.mark.parametrize("code", [200, 503])
def test_a_client_goes_back_to_its_own_node_only_once_that_is_ready(
    monkeypatch: pytest.MonkeyPatch, code: int
) -> None:
    monkeypatch.setattr("time.monotonic", lambda: 100.0)
    batcher = Batcher(nodes := Nodes(URLS))
    nodes.fell_silent(nodes.own, 98)
    assert batcher.take() is None

    monkeypatch.setattr("time.monotonic", lambda: 130.0)
    probe = batcher.take()
    assert probe
    assert probe.node + probe.path == f"{nodes.own}/health/ready"
    assert batcher.take() is None
    probe.begin(code, {})
    batcher.ended(probe, None)
    assert (nodes.current == nodes.own) == (code == 200)


def test_a_password_is_sent_and_never_shown(caplog: pytest.LogCaptureFixture) -> None:
    caplog.set_level(logging.INFO)
    script = Script((502, "no"), LOST)
    script.keep_time_if_short(0.2)
    answer = Client("http://a:s%40cret@b.invalid", timeout=0.2, transport=script).check("w", ONE)
    assert script.requests[0].headers["authorization"] == "Basic YTpzQGNyZXQ="
    with pytest.raises(ValueError, match="URLs") as raised:
        Client("ftp://a:s%40cret@b.invalid")
    assert "cret" not in f"{answer} {caplog.text} {raised.value}"


def test_a_blocking_call_ends_although_its_request_does_not(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(entry, "LATE_ANSWER_SECONDS", 0)
    stuck = threading.Event()

    def never(_: object) -> httpx.Response:
        stuck.wait(60)
        raise AssertionError("the call outlasted its timeout")

    client = Client(URLS, timeout=0.2, transport=httpx.MockTransport(never))
    assert client.check("w", ONE).status in ("unknown", "busy")
    stuck.set()


def test_an_extension_waits_for_a_third_of_the_time_to_live_at_most() -> None:
    extended = threading.Event()

    def extend(body: dict[str, object]) -> object:
        extended.set()
        return UNKNOWN if "ttl_ms" in body else COMMITTED

    script = Script(ALLOWED, extend)
    with script.client().reservation("w", ONE, ttl=3):
        assert extended.wait(60)
    assert script.requests[1].extensions["timeout"]["read"] <= 1


@pytest.fixture
def forgetful_url() -> Iterator[str]:
    """Answers one request on each connection, and the first four only once all have come."""
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as connections:

        def serve() -> None:
            for count in (4, 1):
                callers = [connections.enter_context(listener.accept()[0]) for _ in range(count)]
                for caller in callers:
                    caller.recv(65_536)
                    body = b'{"status":"ok","limits":[]}'
                    caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 27\r\n\r\n" + body)

        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("kind", ["blocking", "direct", "through httpx"])
def test_one_silent_connection_condemns_the_idle_ones(
    forgetful_url: str, kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = f"http://{'a:b@' if kind == 'through httpx' else ''}{forgetful_url}"
    silences: list[str] = []
    monkeypatch.setattr(Nodes, "fell_silent", lambda _, node, at: silences.append(node))
    monkeypatch.setattr(batch, "_MAX_SECONDS", 60)

    async def run() -> None:
        blocking = Client(url, timeout=60)
        async with AsyncClient(url, timeout=60) as client:

            async def ask(workspace: str) -> bool:
                if kind == "blocking":
                    return bool(await asyncio.to_thread(blocking.limits, workspace))
                return bool(await client.limits(workspace))

            assert all(await asyncio.gather(*map(ask, "abcd")))
            monkeypatch.setattr(batch, "_MAX_SECONDS", 2)
            assert await ask("a")
        blocking.close()

    asyncio.run(run())
    assert len(silences) < 4
