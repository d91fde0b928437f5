"""Scopes that count as they go, and that their framework may drop without closing."""

import asyncio
import threading
from collections.abc import AsyncIterator, Generator

import pytest
from script import ALLOWED, COMMITTED, Script, agree, until
from tallyhall import _scope

NINE = {"tokens": 9}
TTL = 0.3


@pytest.fixture
def script(monkeypatch: pytest.MonkeyPatch) -> Script:
    monkeypatch.setattr(_scope, "MIN_IDLE_SECONDS", 0)
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.1)
    return Script(ALLOWED, agree)


def bills(script: Script) -> list[int]:
    return script.reports(final=True)


# Settled when dropped, again when dropped a second time, and once more at the end.
BILLS = [1, 3, 6]


@pytest.mark.parametrize("scope", ["reservation", "stream_reservation"])
def test_an_abandoned_stream_is_billed_and_so_is_what_follows(script: Script, scope: str) -> None:
    client = script.client()

    def reply() -> Generator[None, None, None]:
        with getattr(client, scope)("w", NINE, key="dropped", ttl=TTL) as hold:
            for amount in (1, 2):
                hold.use("tokens", amount)
                yield
            hold.use("tokens", 3)

    stream = reply()
    for count in (1, 2):
        next(stream)
        until(lambda: all(each.key != "dropped" for each in _scope.unsettled.copy()))
        assert bills(script) == BILLS[:count]
    assert list(stream) == []
    assert bills(script) == BILLS


def test_an_abandoned_async_stream_is_billed_and_so_is_what_follows(script: Script) -> None:
    async def reply() -> AsyncIterator[None]:
        async with script.async_client().stream_reservation("w", NINE, key="k", ttl=TTL) as hold:
            hold.use("tokens", 1)
            yield
            await asyncio.to_thread(hold.use, "tokens", 2)
            yield
            hold.use("tokens", 3)

    async def read() -> None:
        count = 0
        async for _ in reply():
            count += 1
            await asyncio.to_thread(until, lambda n=count: len(bills(script)) == n)  # type: ignore[misc]

    asyncio.run(read())
    assert bills(script) == BILLS


@pytest.mark.parametrize("announces", [True, False])
def test_silence_keeps_the_hold_if_it_was_announced_or_nothing_was_counted(
    script: Script, announces: bool
) -> None:
    with script.client().reservation("w", NINE, key="k", ttl=TTL) as hold:
        if announces:
            hold.extend(600)
            hold.use("tokens", 9)
        until(lambda: script.calls().count("extend") > 6)
        assert bills(script) == []
    assert bills(script) == [9]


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
