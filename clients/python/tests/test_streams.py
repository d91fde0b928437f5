"""Scopes that count as they go, and that their framework may drop without closing."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator, Generator, Iterator
from contextlib import contextmanager

import pytest
from script import ALLOWED, COMMITTED, Script, agree, until
from tallyhall import Refused, Reservation, _scope

NINE = {"tokens": 9}
TTL = 0.3


@pytest.fixture
def script(monkeypatch: pytest.MonkeyPatch) -> Script:
    monkeypatch.setattr(_scope, "UNREAD_SECONDS", 0)
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.1)
    return Script(ALLOWED, agree)


def bills(script: Script) -> list[int]:
    return script.reports(final=True)


def outlast_the_patience(script: Script) -> None:
    earlier = script.calls().count("extend")
    until(lambda: script.calls().count("extend") > earlier + 6)
    assert bills(script) == []


@pytest.mark.parametrize("scope", ["reservation", "stream_reservation"])
def test_an_unread_generator_is_billed_and_stopped(script: Script, scope: str) -> None:
    client = script.client()

    def reply() -> Generator[None, None, None]:
        with getattr(client, scope)("w", NINE, key="dropped", ttl=TTL) as hold:
            hold.use("tokens", 1)
            outlast_the_patience(script)
            yield
            hold.use("tokens", 2)

    next(stream := reply())
    until(lambda: all(each.key != "dropped" for each in _scope.unsettled.copy()))
    assert bills(script) == [1]
    with pytest.raises(Refused, match="must stop"):
        next(stream)
    assert bills(script) == [1, 3]


def test_an_async_generator_is_stopped_at_a_yield_but_not_at_an_await(script: Script) -> None:
    async def reply() -> AsyncIterator[None]:
        async with script.async_client().stream_reservation("w", NINE, key="k", ttl=TTL) as hold:
            hold.use("tokens", 1)
            await asyncio.to_thread(outlast_the_patience, script)
            yield
            hold.use("tokens", 2)

    async def read() -> None:
        async for _ in reply():
            await asyncio.to_thread(until, lambda: bills(script) == [1])

    with pytest.raises(Refused, match="must stop"):
        asyncio.run(read())
    assert bills(script) == [1, 3]


def test_a_generator_behind_a_slow_reader_keeps_its_hold(
    script: Script, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It runs only between the client's looks, and gives its usage last."""
    monkeypatch.setattr(_scope, "UNREAD_SECONDS", 2)

    def reply() -> Iterator[str]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            for chunk in [f"word {index}" for index in range(200)]:  # noqa: UP028
                yield chunk
            hold.use("tokens", 8)

    for _ in reply():
        time.sleep(0.02)
    assert bills(script) == [9]


def test_a_generator_that_passes_chunks_on_keeps_its_hold(script: Script) -> None:
    """None of its variables shows that it has run."""

    def reply() -> Iterator[str]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            yield from ["one", "two"]
            hold.use("tokens", 8)

    def extensions() -> int:
        return script.calls().count("extend")

    for _ in reply():
        enough = extensions() + 6
        until(lambda: bills(script) or extensions() > enough)  # noqa: B023
    assert bills(script) == [9]


@pytest.mark.xfail(raises=Refused, strict=True, reason="nothing shows that it has run")
def test_a_generator_with_no_variable_for_its_chunk_keeps_its_hold(
    script: Script, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_scope, "UNREAD_SECONDS", 1)

    def reply(chunks: list[int]) -> Iterator[int]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            while chunks:
                yield chunks.pop()
            hold.use("tokens", 8)

    for _ in reply([*range(2_000)]):
        time.sleep(0 if bills(script) else 0.02)


def test_a_dropped_generator_that_passes_chunks_on_is_stopped_later(
    script: Script, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_scope, "SILENT_SECONDS", 0)

    def reply() -> Generator[str, None, None]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            yield from ["one", "two"]

    next(stream := reply())
    until(lambda: bills(script) == [1])
    stream.close()


def test_a_scope_in_a_context_manager_belongs_to_the_block_that_uses_it(script: Script) -> None:
    @contextmanager
    def metered() -> Iterator[Reservation]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            yield hold

    def reply() -> Iterator[None]:
        with metered() as hold:
            hold.use("tokens", 1)
            outlast_the_patience(script)
            yield

    for _ in reply():
        until(lambda: bills(script) == [1])


@pytest.mark.parametrize("excuse", ["a pause was announced", "it costs its hold", "it has no work"])
def test_an_unread_generator_keeps_its_hold(script: Script, excuse: str) -> None:
    def reply() -> Iterator[None]:
        with script.client().reservation("w", NINE, key="k", ttl=TTL) as hold:
            if excuse == "a pause was announced":
                hold.extend(600)
                hold.use("tokens", 1)
            elif excuse == "it has no work":
                hold.use("tokens", 0)
            yield

    for _ in reply():
        outlast_the_patience(script)


def test_a_generator_that_loses_its_last_reference_ends_at_once(script: Script) -> None:
    def reply() -> Iterator[None]:
        with script.client().stream_reservation("w", NINE, ttl=600) as hold:
            hold.use("tokens", 1)
            yield

    next(reply())
    until(lambda: bills(script) == [1])


def test_a_generator_can_be_collected_on_a_thread_that_its_bill_needs() -> None:
    script = Script(ALLOWED, COMMITTED)
    client = script.client()

    def reply() -> Generator[None, None, None]:
        with client.stream_reservation("w", NINE, key="k") as hold:
            hold.use("tokens", 1)
            yield

    def collect() -> None:
        stream.close()
        collected.set()

    next(stream := reply())
    collected = threading.Event()
    client._blocking_sender()._post(collect)
    assert collected.wait(30)
    client.close()
    assert bills(script) == [1]
