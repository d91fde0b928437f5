"""Ways out of a scoped reservation that a real cluster cannot be made to produce on demand."""

import asyncio
import json
import threading
from collections.abc import AsyncIterator
from contextlib import suppress
from datetime import datetime
from typing import Any

import pytest
from script import ALLOWED, AT, BUSY, COMMITTED, LOST, RELEASED, Script
from tallyhall import Answer, Refused, Status, Unbilled, record_key
from tallyhall._calls import CallBuilder
from tallyhall._tally import Tally

NINE = {"tokens": 9}


def test_a_scope_shows_when_its_hold_was_admitted() -> None:
    reserved = {**ALLOWED, "expires_at": "2099-01-01T00:00:00Z"}
    with Script(reserved, COMMITTED).client().reservation("w", NINE) as hold:
        assert hold.decided_at == datetime.fromisoformat(AT)
    assert hold.decided_at == datetime.fromisoformat(AT)


def test_a_cancelled_task_still_commits_what_it_used() -> None:
    script = Script(ALLOWED, COMMITTED)

    async def stream() -> None:
        client = script.async_client()
        async with asyncio.timeout(None) as limit, client.reservation("w", NINE) as hold:
            hold.use("tokens", 4)
            limit.reschedule(0)
            await asyncio.Event().wait()

    with pytest.raises(TimeoutError):
        asyncio.run(stream())
    assert script.calls() == ["reserve", "commit"]
    assert script.bodies()[1]["amounts"] == {"tokens": 4}


@pytest.mark.parametrize("turns", range(40))
def test_a_loop_that_ends_at_any_moment_leaves_no_hold(turns: int) -> None:
    def node(body: Any) -> object:
        return ALLOWED if "amounts" in body else RELEASED

    script = Script(LOST, node) if turns % 2 else Script(node)

    async def stream() -> None:
        async with script.async_client().reservation("w", NINE):
            await asyncio.Event().wait()

    async def leave() -> object:
        task = asyncio.create_task(stream())
        for _ in range(turns // 2):
            await asyncio.sleep(0)
        return task

    asyncio.run(leave())
    assert script.calls()[-1:] == (["release"] if script.requests else [])


def test_a_stream_that_is_left_unfinished_is_settled_when_its_loop_ends() -> None:
    script = Script(ALLOWED, COMMITTED)

    async def stream() -> AsyncIterator[None]:
        async with script.async_client().reservation("w", NINE) as hold:
            hold.use("tokens", 4)
            yield

    async def leave() -> object:
        await anext(tokens := stream())
        return tokens

    asyncio.run(leave())
    assert script.calls() == ["reserve", "commit"]


def test_a_settlement_that_times_out_is_resent_until_it_is_billed() -> None:
    healed, billed = threading.Event(), threading.Event()

    def node(body: Any) -> object:
        if not healed.is_set():
            return BUSY
        if body["key"] == "k":
            return {"status": "expired"}
        billed.set()
        return COMMITTED

    script = Script(ALLOWED, node)
    with script.client(timeout=0.1) as client:
        with pytest.raises(Refused) as raised, client.reservation("w", NINE, key="k") as hold:
            hold.use("tokens", 4)
        assert raised.value.answer.status == "unknown"
        healed.set()
        assert billed.wait(30)
    assert hold.settlement
    assert script.calls()[-1] == "record"
    assert script.bodies()[-1].items() >= {"key": record_key("k"), "amounts": {"tokens": 4}}.items()


@pytest.mark.parametrize("is_ours", [True, False])
def test_a_reserve_left_in_doubt_is_released_only_if_the_hold_is_ours(is_ours: bool) -> None:
    healed, asked = threading.Event(), threading.Event()

    def node(body: Any) -> object:
        if not healed.is_set():
            return LOST
        asked.set()
        if "owner" not in body:
            return RELEASED
        return ALLOWED if is_ours else {"status": "conflict", "message": "no", "hold": "open"}

    script = Script(node)
    with script.client(timeout=0.1) as client:
        with pytest.raises(Refused), client.reservation("w", NINE, key="k"):
            pytest.fail("the work ran")
        healed.set()
        assert asked.wait(30)
    assert script.calls()[-1] == ("release" if is_ours else "reserve")


def test_a_total_that_could_not_be_committed_is_refused_as_it_is_used() -> None:
    script = Script(ALLOWED, COMMITTED)
    with script.client().reservation("w", NINE) as hold:
        hold.use("tokens", 2**53 - 1)
        with pytest.raises(ValueError, match="total"):
            hold.use("tokens", 1)
    assert script.bodies()[1]["amounts"] == {"tokens": 2**53 - 1}


@pytest.mark.parametrize("status", ["committed", "expired"])
def test_waiting_work_is_logged_as_it_will_be_recorded(status: Status) -> None:
    tally = Tally(CallBuilder().reserve("w", NINE, key="k"), releases_unused=True)
    tally.used = {"tokens": 3}
    commit = tally.next_call()
    assert commit
    tally.used, tally.succeeded = {"tokens": 7}, True
    lines = [json.loads(line) for line in tally.log_lines()]
    tally.conclude(commit, Answer(status))
    records = {}
    while call := tally.next_call():
        records[call.key] = call.body["amounts"]
        tally.conclude(call, Answer("committed"))
    assert [(it["op"], it["amounts"]["tokens"]) for it in lines] == [("commit", 3), ("record", 4)]
    assert records[lines[1]["key"]] == {"tokens": 4}
    assert [it["answered"] for it in lines] == [False, False]
    assert not any("answered" in line for line in tally.log_lines())


def test_a_resent_commit_that_is_not_found_does_not_become_a_record() -> None:
    emptied, refused = threading.Event(), threading.Event()

    def node(_: Any) -> object:
        if not emptied.is_set():
            return BUSY
        refused.set()
        return {"status": "not_found", "message": "no"}

    script = Script(ALLOWED, node)
    with suppress(Unbilled), script.client(timeout=0.1) as client:
        with pytest.raises(Refused), client.reservation("w", NINE, key="k"):
            pass
        emptied.set()
        assert refused.wait(30)
    assert "record" not in script.calls()


def test_work_is_recorded_if_a_restored_cluster_lacks_its_hold() -> None:
    script = Script(ALLOWED, {"status": "not_found", "message": "no"}, COMMITTED)
    with script.client().reservation("w", NINE, key="k"):
        pass
    assert script.bodies()[-1]["key"] == record_key("k")


def test_later_work_does_not_take_the_record_key_of_a_commit_logged_unanswered() -> None:
    tally = Tally(CallBuilder().reserve("w", NINE, key="k"), releases_unused=True)
    tally.used = {"tokens": 3}
    commit = tally.next_call()
    assert commit
    tally.log_lines()
    tally.conclude(commit, Answer("committed"))
    tally.used = {"tokens": 6}
    rest = tally.next_call()
    assert rest
    assert rest.key != record_key("k")
