"""Ways out of a scoped reservation that a real cluster cannot be made to produce on demand."""

import asyncio
import json
import threading
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, suppress
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from script import (
    ALLOWED,
    AT,
    BUSY,
    COMMITTED,
    GONE,
    LOST,
    RELEASED,
    Script,
    agree,
    refusal,
    until,
)
from tallyhall import Refused, Unbilled, _scope, record_key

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
    assert script.calls() == ["reserve", "report"]
    assert script.bodies()[1]["amounts"] == {"tokens": 4}


def test_a_task_cancelled_in_its_reserve_releases_the_hold_beside_many_scopes() -> None:
    def node(body: Any) -> object:
        if body["key"] == "cancelled" and "owner" in body:
            tasks[0].cancel()
        return ALLOWED if "owner" in body else agree(body)

    async def work() -> None:
        async with client.reservation("w", NINE, key="cancelled"):
            pytest.fail("the work ran")

    async def run() -> None:
        async with AsyncExitStack() as crowd:
            for _ in range(1_100):
                await crowd.enter_async_context(client.reservation("w", NINE, ttl=600))
            tasks.append(asyncio.create_task(work()))
            await asyncio.to_thread(until, lambda: "release" in script.calls())

    script, tasks = Script(node), list[asyncio.Task[None]]()
    client = script.async_client()
    asyncio.run(run())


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
    assert script.calls() == ["reserve", "report"]


def test_a_settlement_that_times_out_is_resent_until_it_is_billed() -> None:
    healed, billed = threading.Event(), threading.Event()

    def node(body: Any) -> object:
        if not healed.is_set():
            return BUSY
        billed.set()
        return agree(body)

    script = Script(ALLOWED, node)
    with script.client(timeout=0.1) as client:
        with pytest.raises(Refused) as raised, client.reservation("w", NINE, key="k") as hold:
            hold.use("tokens", 4)
        assert raised.value.answer.status == "unknown"
        healed.set()
        assert billed.wait(30)
    assert hold.settlement
    assert set(script.reports(final=True)) == {4}
    assert len({body["first_sent_at"] for body in script.bodies()[1:]}) == 1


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


def test_a_resent_report_that_is_not_found_does_not_become_a_record() -> None:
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


@pytest.fixture
def reporting(monkeypatch: pytest.MonkeyPatch) -> Script:
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 0.01)
    return Script(ALLOWED, agree)


def lines_of(hold: Any) -> list[tuple[Any, ...]]:
    lines = [json.loads(line) for line in hold.log_lines]
    return [
        (it["op"], it["amounts"]["tokens"], it["decided_at"][:4], it.get("answered", True))
        for it in lines
    ]


def test_totals_are_reported_once_each_time_they_change(reporting: Script) -> None:
    with reporting.client().stream_reservation("w", NINE | {"images": 1}, ttl=600) as hold:
        hold.use("tokens", 2)
        until(lambda: reporting.reports(final=False) == [2])
        hold.use("tokens", 3)
        until(lambda: reporting.reports(final=False) == [2, 5])
    assert reporting.calls() == ["reserve", "report", "report", "report"]
    _, running, _, final = reporting.bodies()
    assert (running["amounts"], running["ttl_ms"]) == ({"tokens": 2, "images": 0}, 600_000)
    assert (final["amounts"], final["final"]) == ({"tokens": 5, "images": 0}, True)


def test_a_report_that_had_no_answer_is_sent_again(reporting: Script) -> None:
    reporting.outcomes = (ALLOWED, BUSY)
    with reporting.client(timeout=0.3).stream_reservation("w", NINE) as hold:
        hold.use("tokens", 2)
        until(lambda: len({body["first_sent_at"] for body in reporting.bodies()[1:]}) > 1)
        reporting.outcomes = (agree,)


def test_a_record_without_an_answer_is_not_resent_once_the_hold_is_back() -> None:
    """As when a scope ends on an empty cluster, which is then restored."""
    restored = threading.Event()

    def node(body: Any) -> object:
        if restored.is_set():
            return agree(body)
        return refusal("not_found") if body["key"] == "k" else BUSY

    with Script(ALLOWED, node).client(timeout=0.5) as client:
        with pytest.raises(Refused), client.reservation("w", NINE, key="k") as hold:
            hold.use("tokens", 4)
        restored.set()
    assert lines_of(hold) == [("report", 4, "2027", True)]


def test_work_after_a_record_is_recorded_by_itself() -> None:
    script = Script(ALLOWED, GONE, agree)
    client = script.client()
    with client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 3)
        client.close()
        hold.use("tokens", 4)
    assert script.calls() == ["reserve", "report", "record", "record"]
    first, second = script.bodies()[2:]
    assert (first["key"], first["amounts"]) == (record_key("k"), {"tokens": 3})
    assert (second["key"] in ("k", first["key"]), second["amounts"]) == (False, {"tokens": 4})
    assert [line[:2] for line in lines_of(hold)] == [("release", 9), ("record", 3), ("record", 4)]


def test_the_log_has_a_line_for_each_time_of_billing() -> None:
    script = Script(ALLOWED, agree, lambda it: agree(it) | {"decided_at": "2031-01-01T00:00:00Z"})
    client = script.client()
    with client.reservation("w", NINE, key="k") as hold:
        hold.use("tokens", 3)
        client.close()
        hold.use("tokens", 4)
        assert lines_of(hold) == [("report", 3, "2027", True), ("report", 7, "2027", False)]
    assert lines_of(hold) == [("report", 3, "2027", True), ("report", 7, "2031", True)]
    assert hold.decided_at == datetime(2031, 1, 1, tzinfo=UTC)


@pytest.mark.parametrize(("answer", "lines"), [(BUSY, 1), (refusal("forbidden"), 0)])
def test_only_a_bill_that_may_have_been_made_has_a_line(answer: object, lines: int) -> None:
    client = Script(ALLOWED, answer).client(timeout=0.1)
    with pytest.raises(Refused), client.reservation("w", NINE) as hold:
        hold.use("tokens", 4)
    with suppress(Unbilled):
        client.close()
    assert lines_of(hold) == [("report", 4, "2027", False)] * lines


@pytest.mark.parametrize(("hours", "is_dated_back"), [(0.5, False), (30, True)])
def test_a_bill_is_as_old_as_a_hold_that_expired_long_ago(
    hours: float, is_dated_back: bool
) -> None:
    """Or a cluster that has billed the key and forgotten it would have the work recorded again."""
    expired = (datetime.now(UTC) - timedelta(hours=hours)).isoformat()
    script = Script(ALLOWED | {"expires_at": expired}, agree)
    with script.client().reservation("w", NINE) as hold:
        hold.use("tokens", 4)
    assert (script.bodies()[1]["first_sent_at"] == expired) == is_dated_back


def test_a_bill_that_was_given_up_on_meanwhile_does_not_become_a_record() -> None:
    def node(_: Any) -> object:
        hold._scope.give_up("another thread's try had no answer")
        return refusal("not_found")

    script = Script(ALLOWED, node)
    with pytest.raises(Refused), script.client().reservation("w", NINE) as hold:
        pass
    assert script.calls() == ["reserve", "report"]
