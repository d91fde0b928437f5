"""What the tables cannot show of models' calls and of streams."""

import asyncio
import json
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from script import ALLOWED, BUSY, URLS, Script, agree, until
from tallyhall import Client, ModelCall, Unchecked
from tallyhall._model_text import prompt_text, reply_text, utf8_length

TOKENS = {"input_tokens": 9, "output_tokens": 9}
TEXTS = json.loads((Path(__file__).parents[2] / "conformance/texts.json").read_bytes())


@pytest.mark.parametrize("case", TEXTS, ids=lambda case: case["case"])
def test_each_text_counts_once(case: Any) -> None:
    texts = prompt_text(case.get("prompt")) + reply_text(case.get("reply"))
    assert utf8_length(texts) == case["bytes"]


def test_an_unknown_shape_is_refused() -> None:
    with Script(ALLOWED, agree).client().stream_reservation("w", TOKENS) as hold:
        call = ModelCall(hold)
        with pytest.raises(TypeError, match="no chat completion"):
            call.openai({"type": "content_block_delta", "delta": {"text": "word"}})


@pytest.mark.parametrize(
    ("more", "reply", "exact"),
    [
        ({}, {"choices": [{"delta": {"content": "word"}}]}, 7),
        ({"cached_tokens": 0}, {"choices": [{"delta": {"content": "word"}}]}, 0),
        ({"cached_tokens": 0}, {"object": "list", "data": []}, 7),
    ],
)
def test_an_input_is_exact_unless_it_may_turn_out_cached(more: Any, reply: Any, exact: int) -> None:
    with Script(ALLOWED, agree).client().stream_reservation("w", TOKENS | more) as hold:
        ModelCall(hold, "word").openai(reply | {"usage": {"prompt_tokens": 7}})
        assert hold.totals["input_tokens"] == exact


def test_a_take_back_with_no_answer_is_logged_as_a_release_and_a_commit(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("tallyhall._scope.REPORT_SECONDS", 0.01)
    reports: list[object] = []
    away = [BUSY]

    def answer(body: dict[str, Any]) -> object:
        reports.append(body)
        return away[0] if away and body.keys().isdisjoint({"amounts", "ttl_ms"}) else agree(body)

    unchecked = Unchecked(TOKENS, lambda _: None)
    client = Client(URLS, transport=Script(ALLOWED, answer), unchecked=unchecked)
    with client:
        with client.stream_reservation("w", TOKENS, unchecked_after=60) as hold:
            call = ModelCall(hold)
            call.heard(" key" * 7)
            until(lambda: reports)
            call.used(2, 0, 4)
        away.clear()
    lines = [json.loads(it) for it in hold.log_lines]
    assert [(it["op"], it["amounts"]["output_tokens"], it.get("answered")) for it in lines] == [
        ("release", 9, None),
        ("commit", 4, False),
    ]


def test_an_async_each_is_awaited_and_a_plain_close_is_not() -> None:
    script, closed = Script(ALLOWED, agree), []

    class Source:
        async def __aiter__(self) -> AsyncIterator[str]:
            yield "word"

        def close(self) -> None:
            closed.append(True)

    async def read() -> list[str]:
        async def count(_: str) -> None:
            hold.use("tokens", 1)

        async with script.async_client().stream_reservation("w", {"tokens": 9}) as hold:
            stream = hold.until(Source(), count)
        return [chunk async for chunk in stream]

    assert (asyncio.run(read()), closed, script.reports(final=True)) == (["word"], [True], [1])
