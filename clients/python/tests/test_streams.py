"""Scopes that count as they go, and that their framework may drop without closing."""

import asyncio
import gc
import json
import threading
from collections.abc import AsyncIterator, Generator, Iterator
from contextlib import contextmanager

import pytest
from script import ALLOWED, BUSY, COMMITTED, URLS, Script, agree, until
from tallyhall import Client, Refused, Reservation, Unchecked, _generators, _scope

NINE = {"tokens": 9}
TTL = 0.3


@pytest.fixture
def script(monkeypatch: pytest.MonkeyPatch) -> Iterator[Script]:
    """Only the client runs the collector, and it does so at each look."""
    monkeypatch.setattr(_generators, "COLLECT_SECONDS", 0)
    monkeypatch.setattr(_generators, "_MAX_SHARE_PAUSED", 1)
    monkeypatch.setattr(_generators, "_next_collection_at", 0)
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.1)
    gc.disable()
    # Going through all that other tests have imported could take longer than a hold lasts.
    gc.freeze()
    yield Script(ALLOWED, agree)
    gc.unfreeze()
    gc.enable()


def bills(script: Script) -> list[int]:
    return script.reports(final=True)


def collections() -> int:
    return int(gc.get_stats()[-1]["collections"])


def outlast_collections(script: Script) -> None:
    earlier, extensions = collections(), script.calls().count("extend")
    until(lambda: collections() > earlier + 1 and script.calls().count("extend") > extensions + 2)
    assert bills(script) == []


def drop(*streams: object) -> None:
    """As a framework does whose exception refers to its own frame."""
    cycle = [*streams]
    cycle.append(cycle)


@pytest.mark.parametrize("scope", ["reservation", "stream_reservation"])
@pytest.mark.parametrize("counted", [0, 1])
def test_a_dropped_generator_is_billed(script: Script, scope: str, counted: int) -> None:
    def reply() -> Iterator[str]:
        with getattr(script.client(), scope)("w", NINE, key="dropped", ttl=TTL) as hold:
            hold.use("tokens", counted)
            yield from ["one", "two"]

    next(stream := reply())
    outlast_collections(script)
    drop(stream)
    del stream
    until(lambda: all(each.key != "dropped" for each in _scope.unsettled.copy()))
    assert bills(script) == [counted]


def test_a_dropped_async_generator_is_billed(script: Script) -> None:
    async def reply() -> AsyncIterator[None]:
        async with script.async_client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            await asyncio.to_thread(outlast_collections, script)
            yield

    async def read() -> None:
        await anext(stream := reply())
        await asyncio.to_thread(outlast_collections, script)
        drop(stream)
        del stream
        await asyncio.to_thread(until, lambda: bills(script) == [1])

    asyncio.run(read())


@pytest.mark.parametrize("passes_on", [False, True])
def test_a_generator_behind_a_slow_reader_keeps_its_hold(script: Script, passes_on: bool) -> None:
    """Nothing shows that it has run, and it gives its usage last."""

    def reply(chunks: list[int]) -> Iterator[int]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            hold.use("tokens", 1)
            while chunks and not passes_on:
                yield chunks.pop()
            yield from chunks
            hold.use("tokens", 8)

    for _ in reply([1, 2]):
        outlast_collections(script)
    assert bills(script) == [9]


def test_a_scope_in_a_context_manager_belongs_to_the_block_that_uses_it(script: Script) -> None:
    @contextmanager
    def metered() -> Iterator[Reservation]:
        with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
            yield hold

    def reply() -> Iterator[None]:
        with metered() as hold:
            hold.use("tokens", 1)
            yield

    next(stream := reply())
    drop(stream)
    del stream
    until(lambda: bills(script) == [1])


def test_work_that_cannot_be_dropped_starts_no_collection(script: Script) -> None:
    with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
        assert not hold._scope.may_be_dropped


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


def test_a_returned_stream_that_is_dropped_unread_ends_its_scope(script: Script) -> None:
    with script.client().stream_reservation("w", NINE, ttl=TTL) as hold:
        hold.estimate({"tokens": 2})
        stream = hold.until(["one", "two"])
    outlast_collections(script)
    drop(stream)
    del stream
    until(lambda: bills(script) == [2])


def test_in_an_outage_a_hold_grows_from_the_cap_until_that_is_spent() -> None:
    kept: list[str] = []
    script = Script(ALLOWED, BUSY | {"retry_after_ms": 10**7})
    client = Client(
        URLS, timeout=60, transport=script, unchecked=Unchecked({"tokens": 20}, kept.append)
    )
    with client.stream_reservation("w", NINE, grow_by=NINE, unchecked_after=60) as hold:
        stream = hold.until(range(100), lambda _: hold.use("tokens", 1))
    with pytest.raises(Refused, match="cannot grow"):
        list(stream)
    # Its own 9, what a step or two took of the cap, and the chunk that passed them.
    assert 9 + 9 < json.loads(kept[-1])["amounts"]["tokens"] <= 9 + 20 + 1
    client.close()


def test_a_spool_that_would_never_be_awaited_is_refused() -> None:
    async def enqueue(_: str) -> None:
        pytest.fail("it was called")

    with pytest.raises(ValueError, match="cannot be async"):
        Unchecked(NINE, enqueue)
