"""How the async client shares requests. The test decides when each call is answered."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import httpx
import pytest
from script import ALLOWED, BUSY, COMMITTED, ONE, UNKNOWN, URLS, Script, refusal
from tallyhall import Answer, AsyncClient

VOIDED = {"status": "voided"}


class Request:
    """A request that has reached the node."""

    def __init__(self, request: httpx.Request) -> None:
        body = json.loads(request.content)
        self.calls: list[Any] = body.get("requests") or [body | {"op": request.url.path[4:]}]
        self.is_batch = "requests" in body
        self.pieces: asyncio.Queue[bytes] = asyncio.Queue()

    def keys(self) -> list[str]:
        return [call["key"] for call in self.calls]

    def answer(self, body: Any, *indexes: int) -> None:
        """Answers those calls, or else all of them and ends the response."""
        for index in indexes or range(len(self.calls)):
            echo = {name: self.calls[index][name] for name in ("workspace", "key")}
            line = json.dumps(echo | {"index": index} | body).encode() + b"\n"
            self.pieces.put_nowait(line[:9])
            self.pieces.put_nowait(line[9:])
        if not indexes:
            self.end()

    def end(self) -> None:
        self.pieces.put_nowait(b"")

    async def body(self) -> AsyncIterator[bytes]:
        while piece := await self.pieces.get():
            yield piece


class Node(httpx.AsyncBaseTransport):
    def __init__(self) -> None:
        self.client = AsyncClient(URLS, timeout=600, transport=self)
        self.arrived: asyncio.Queue[Request] = asyncio.Queue()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        self.arrived.put_nowait(held := Request(request))
        headers = {"content-type": "application/x-ndjson" if held.is_batch else "application/json"}
        return httpx.Response(200, headers=headers, content=held.body())

    def charge(self, key: str, workspace: str = "w", **options: Any) -> asyncio.Task[Answer]:
        return asyncio.create_task(self.client.charge(workspace, ONE, key=key, **options))

    async def fill_share(self) -> list[Request]:
        """Leaves the workspace `w` with as many unanswered requests as it may have."""
        requests = []
        for key in "1234":
            self.charge(key)
            requests.append(await self.arrived.get())
        return requests

    async def assert_nothing_else_waits(self) -> None:
        probe = self.charge("probe", "other")
        request = await self.arrived.get()
        assert request.keys() == ["probe"]
        request.answer(ALLOWED)
        assert await probe


def scenario(test: Callable[[Node], Coroutine[Any, Any, None]]) -> Callable[[], None]:
    async def run() -> None:
        await asyncio.wait_for(test(Node()), 60)

    return lambda: asyncio.run(run())


@scenario
async def test_calls_made_together_share_a_request_and_are_answered_one_by_one(node: Node) -> None:
    slow, quick = node.charge("slow"), node.charge("quick", "other")
    request = await node.arrived.get()
    assert request.keys() == ["slow", "quick"]
    request.answer(ALLOWED, 1)
    assert (await quick).key == "quick"
    assert not slow.done()
    request.answer(VOIDED, 0)
    assert (await slow).status == "voided"


@scenario
async def test_a_stalled_workspace_takes_only_its_share_and_settles_first(node: Node) -> None:
    stalled = await node.fill_share()
    for number in range(600):
        node.charge(f"k{number}")
    commit = asyncio.create_task(node.client.commit("w", "held"))
    await node.assert_nothing_else_waits()
    stalled[0].answer(ALLOWED)
    request = await node.arrived.get()
    assert request.keys() == ["held", *(f"k{number}" for number in range(499))]
    request.answer(COMMITTED, 0)
    assert await commit
    await node.assert_nothing_else_waits()


@scenario
async def test_a_burst_over_many_workspaces_has_a_bounded_number_of_requests(node: Node) -> None:
    for number in range(32 * 500 + 1):
        node.charge("k", f"w{number}")
    requests = [await node.arrived.get() for _ in range(32)]
    await asyncio.sleep(0.2)
    assert node.arrived.empty()
    requests[0].answer(ALLOWED)
    assert (await node.arrived.get()).keys() == ["k"]


@scenario
async def test_a_stream_that_breaks_leaves_only_its_unanswered_calls_in_doubt(node: Node) -> None:
    lost, answered = node.charge("lost"), node.charge("answered")
    request = await node.arrived.get()
    request.answer(refusal("no_limit"), 1)
    request.end()
    assert (await answered).status == "no_limit"
    (await node.arrived.get()).answer(refusal("no_limit"))
    finish = await node.arrived.get()
    assert finish.calls[0].items() >= {"key": "lost", "finish_only": True}.items()
    finish.answer(VOIDED)
    assert (await lost).status == "voided"


@scenario
async def test_a_line_under_the_wrong_index_is_no_answer(node: Node) -> None:
    first, second = node.charge("a"), node.charge("b")
    request = await node.arrived.get()
    for index in (0, -1, 2, "1", True):
        request.answer(ALLOWED | {"index": index}, 1)
    resend = await node.arrived.get()
    assert resend.keys() == ["a"]
    resend.answer(VOIDED)
    assert (await first).status == "voided"
    assert not second.done()


@scenario
async def test_identical_calls_are_sent_once_even_if_the_first_is_cancelled(node: Node) -> None:
    first, second = node.charge("k"), node.charge("k")
    request = await node.arrived.get()
    third = node.charge("k")
    first.cancel()
    await node.assert_nothing_else_waits()
    assert request.keys() == ["k"]
    request.answer(ALLOWED)
    assert all(answer.allowed and answer.replayed for answer in [await second, await third])


@scenario
async def test_only_the_same_change_is_joined(node: Node) -> None:
    client: Any = node.client
    calls = [client.charge("w", {"tokens": amount}, key="k") for amount in (1, 2, 1.0)]
    for _ in range(2):
        calls += [client.lookup("w", "k"), client.extend("w", "k", 1)]
        calls.append(client.charge("w", ONE, key="k", include_usage=True))
    tasks = [asyncio.create_task(call) for call in calls]
    assert len((await node.arrived.get()).calls) == len(tasks)


@scenario
async def test_a_call_does_not_take_a_refusal_that_may_be_older_than_it(node: Node) -> None:
    early = node.charge("k")
    request = await node.arrived.get()
    late = node.charge("k")
    await node.assert_nothing_else_waits()
    request.answer(refusal("no_limit"))
    assert (await early).status == "no_limit"
    (await node.arrived.get()).answer(ALLOWED)
    assert await late


@scenario
async def test_a_call_inherits_the_doubt_of_the_one_it_joins(node: Node) -> None:
    node.charge("k")
    (await node.arrived.get()).answer(UNKNOWN)
    resend = await node.arrived.get()
    joined = node.charge("k")
    await node.assert_nothing_else_waits()
    resend.answer(refusal("no_limit"))
    while not joined.done():
        if not node.arrived.empty():
            node.arrived.get_nowait().answer(refusal("no_limit"))
        await asyncio.sleep(0.001)
    assert joined.result().status == "unknown"


@scenario
async def test_finish_only_withdraws_an_unsent_original_and_always_travels(node: Node) -> None:
    stalled = await node.fill_share()
    original, finish = node.charge("k"), node.charge("k", finish_only=True)
    node.charge("1", finish_only=True)
    await node.assert_nothing_else_waits()
    stalled[3].answer(ALLOWED)
    request = await node.arrived.get()
    assert [(c["key"], c.get("finish_only")) for c in request.calls] == [("k", True), ("1", True)]
    request.answer(VOIDED)
    assert (await original).status == (await finish).status == "voided"


@scenario
async def test_a_call_that_is_cancelled_while_it_waits_is_never_sent(node: Node) -> None:
    stalled = await node.fill_share()
    cancelled = node.charge("cancelled")
    node.charge("kept")
    await node.assert_nothing_else_waits()
    cancelled.cancel()
    stalled[0].answer(ALLOWED)
    assert (await node.arrived.get()).keys() == ["kept"]


@scenario
async def test_a_call_that_runs_out_in_the_client_is_busy_unless_it_was_sent(node: Node) -> None:
    node.client = AsyncClient(URLS, timeout=2, transport=node)
    sent, unanswered = node.charge("sent"), node.charge("unanswered")
    request = await node.arrived.get()
    for key in "234":
        node.charge(key)
        await node.arrived.get()
    request.answer(UNKNOWN, 0)
    unsent = node.charge("unsent")
    assert ((await unsent).status, (await sent).status) == ("busy", "unknown")
    assert (await unanswered).status == "unknown"
    assert node.arrived.empty()


def charge_together(script: Script, timeout: float = 60) -> list[str]:
    async def both() -> list[str]:
        client = script.async_client(timeout)
        answers = await asyncio.gather(*(client.charge("w", ONE, key=key) for key in "ab"))
        return [answer.status for answer in answers]

    return asyncio.run(both())


@pytest.mark.parametrize(
    ("reply", "status"),
    [
        ((401, refusal("unauthorized")), "unauthorized"),
        ((503, BUSY | {"retry_after_ms": 60_000}), "busy"),
        (ALLOWED, "unknown"),
        ((404, refusal("no_limit")), "unknown"),
        ({"status": "ok", "answers": [ALLOWED, VOIDED]}, "unknown"),
    ],
)
def test_only_a_refusal_can_speak_for_a_whole_batch(reply: object, status: str) -> None:
    assert charge_together(Script(reply, (503, BUSY)), timeout=0.3) == [status] * 2


def test_a_call_that_spoils_its_batch_does_not_fail_the_others() -> None:
    invalid = (400, refusal("invalid"))
    script = Script(invalid, lambda body: invalid if body["key"] == "a" else ALLOWED)
    assert charge_together(script) == ["invalid", "allowed"]
