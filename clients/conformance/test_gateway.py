"""The example gateway, on the installed TypeScript client."""

import json
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import httpx
import pytest
from cluster import Cluster, eventually
from gateway import (
    Gateway,
    check_expired_key_is_no_repeat,
    check_record_key_is_safe,
    check_voided_key_is_no_repeat,
)


@pytest.fixture
def gateway(cluster: Cluster, tmp_path: Path) -> Iterator[Gateway]:
    with closing(Gateway(cluster, tmp_path)) as made:
        yield made


@pytest.fixture
def chat(gateway: Gateway) -> str:
    gateway.start()
    return gateway.chat


def test_a_stream_longer_than_its_hold_is_billed_exactly(
    chat: str, cluster: Cluster, workspace: str
) -> None:
    reply = httpx.get(
        chat, params={"workspace": workspace, "prompt": "word " * 50, "max_tokens": 40}
    )
    assert reply.text.split() == ["word"] * 40
    assert cluster.figures(workspace) == (40, 0)


def test_a_caller_that_hangs_up_pays_for_what_was_sent(
    chat: str, cluster: Cluster, workspace: str
) -> None:
    with httpx.stream(
        "GET", chat, params={"workspace": workspace, "prompt": "word " * 100}
    ) as reply:
        next(reply.iter_bytes())
    eventually(lambda: cluster.figures(workspace)[1] == 0)
    assert 0 < cluster.figures(workspace)[0] < 100


def test_a_request_over_budget_never_reaches_the_model(chat: str, workspace: str) -> None:
    reply = httpx.get(chat, params={"workspace": workspace, "prompt": "word", "max_tokens": 101})
    assert reply.status_code == 429


def test_overlapping_requests_with_one_key_get_one_stream(
    chat: str, cluster: Cluster, workspace: str
) -> None:
    query = {"workspace": workspace, "prompt": "a b c"}
    with (
        httpx.Client(headers={"Idempotency-Key": "k"}, timeout=60) as http,
        ThreadPoolExecutor(20) as callers,
    ):
        codes = callers.map(lambda _: http.get(chat, params=query).status_code, range(20))
        assert sorted(codes) == [200] + [409] * 19
    assert cluster.figures(workspace) == (3, 0)


def test_a_caller_that_hangs_up_during_the_reserve_pays_nothing(
    chat: str, cluster: Cluster, workspace: str
) -> None:
    query = {"workspace": workspace, "prompt": "a b c"}
    with cluster.frozen(*cluster.nodes):
        with pytest.raises(httpx.ReadTimeout):
            httpx.get(chat, params=query, headers={"Idempotency-Key": "k"}, timeout=0.3)
        time.sleep(0.3)
    eventually(
        lambda: (
            cluster.post("/v1/lookup", workspace=workspace, key="chat:k").get("hold", "open")
            != "open"
        )
    )
    assert cluster.figures(workspace) == (0, 0)


@pytest.mark.parametrize(
    ("method", "prompt", "used"), [("GET", "error", 0), ("GET", "a b crash", 2), ("HEAD", "a", 0)]
)
def test_what_was_not_delivered_is_not_billed(
    gateway: Gateway, cluster: Cluster, workspace: str, method: str, prompt: str, used: int
) -> None:
    gateway.start(MODEL_URL=gateway.model_url)
    query = {"workspace": workspace, "prompt": prompt}
    with pytest.raises(httpx.HTTPError):
        httpx.request(method, gateway.chat, params=query).raise_for_status()
    assert cluster.figures(workspace) == (used, 0)


def test_an_empty_reply_costs_nothing(gateway: Gateway, cluster: Cluster, workspace: str) -> None:
    gateway.start(MODEL_URL=gateway.model_url)
    assert httpx.get(gateway.chat, params={"workspace": workspace}).raise_for_status().text == ""
    assert cluster.figures(workspace) == (0, 0)


def test_the_whole_lines_of_a_damaged_log_are_billed(
    gateway: Gateway, cluster: Cluster, workspace: str
) -> None:
    cluster.post("/v1/reserve", workspace=workspace, key="k", amounts={"tokens": 10})
    line = json.dumps({"workspace": workspace, "key": "k", "tokens": 1}) + "\n"
    torn = line[:20]
    gateway.log.write_text(f"{line}{torn}\0\0\0{line}{torn}\nnull\n{line}{torn}")
    gateway.start()
    assert cluster.figures(workspace) == (3, 0)
    assert json.loads(gateway.log.read_text().splitlines()[-1])["billed"]


def test_a_log_longer_than_a_string_is_billed(
    gateway: Gateway, cluster: Cluster, workspace: str
) -> None:
    cluster.post("/v1/reserve", workspace=workspace, key="k", amounts={"tokens": 10})
    line = json.dumps({"workspace": workspace, "key": "k", "tokens": 1}).encode() + b"\n"
    with gateway.log.open("wb") as log:
        log.write(line)
        log.seek((513 << 20) - 10)
        log.write(line)
    gateway.start()
    assert cluster.figures(workspace) == (2, 0)


@pytest.mark.parametrize("ttl_ms", [60_000, 1], ids=["while open", "after its expiry"])
def test_a_stream_whose_hold_was_released_is_billed_from_the_log(
    gateway: Gateway, cluster: Cluster, workspace: str, ttl_ms: int
) -> None:
    cluster.post("/v1/reserve", workspace=workspace, key="k", amounts={"tokens": 10}, ttl_ms=ttl_ms)
    eventually(lambda: ttl_ms > 1 or cluster.figures(workspace) == (0, 0))
    cluster.post("/v1/release", workspace=workspace, key="k")
    gateway.log.write_text(json.dumps({"workspace": workspace, "key": "k", "tokens": 3}) + "\n")
    gateway.start()
    assert cluster.figures(workspace) == (3, 0)


@pytest.mark.parametrize(
    ("hold", "days_ago", "used"),
    [
        ("missing", 0, 3),
        ("missing", 400, 0),
        ("released", 400, 0),
        ("voided", 0, 3),
        ("voided", 400, 0),
    ],
)
def test_a_stream_is_recorded_from_the_log_unless_its_key_may_be_lost(
    gateway: Gateway, cluster: Cluster, workspace: str, hold: str, days_ago: int, used: int
) -> None:
    if hold == "released":
        cluster.post("/v1/reserve", workspace=workspace, key="k", amounts={"tokens": 10})
    if hold != "missing":
        cluster.post("/v1/release", workspace=workspace, key="k")
    at = round(1000 * (time.time() - days_ago * 86_400))
    line = {"workspace": workspace, "key": "k", "tokens": 3, "at": at}
    gateway.log.write_text(json.dumps(line) + "\n")
    gateway.start()
    assert cluster.figures(workspace) == (used, 0)


def test_the_log_has_the_time_of_a_stream(gateway: Gateway, chat: str, workspace: str) -> None:
    before = int(1000 * time.time())
    httpx.get(chat, params={"workspace": workspace, "prompt": "word"}).raise_for_status()
    assert before <= json.loads(gateway.log.read_text().splitlines()[0])["at"] <= 1000 * time.time()


def test_a_caller_cannot_take_the_record_key_of_its_stream(
    chat: str, cluster: Cluster, workspace: str
) -> None:
    check_record_key_is_safe(chat, cluster, workspace)


def test_an_expired_key_is_no_repeat(chat: str, cluster: Cluster, workspace: str) -> None:
    check_expired_key_is_no_repeat(chat, cluster, workspace)


def test_a_voided_key_is_no_repeat(chat: str, cluster: Cluster, workspace: str) -> None:
    check_voided_key_is_no_repeat(chat, cluster, workspace)


def test_a_gateway_that_is_stopped_bills_its_open_streams_first(
    gateway: Gateway, chat: str, cluster: Cluster, workspace: str
) -> None:
    query = {"workspace": workspace, "prompt": "word " * 100}
    with httpx.stream("GET", chat, params=query) as reply, suppress(httpx.RemoteProtocolError):
        chunks = reply.iter_text()
        text = next(chunks)
        gateway.stop(signal.SIGTERM)
        for chunk in chunks:
            text += chunk
    assert cluster.figures(workspace) == (len(text.split()), 0)
