"""examples/openai-api, started by its one command, serves through an outage and bills exactly."""

import os
import signal
import subprocess
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import httpx
import openai
import pytest
from cluster import ROOT, Cluster, eventually, free_ports

EXAMPLE = ROOT / "examples" / "openai-api"
# The mock model repeats the prompt. Each of its three words costs 2 going in and 8 coming out.
PROMPT, COST = "one two three", 30
MESSAGES: Any = [{"role": "user", "content": PROMPT}]


@contextmanager
def started(cluster: Cluster, spool: Path, ending: signal.Signals) -> Iterator[str]:
    settings = {
        "TALLYHALL_URL": ",".join(node["http"] for node in cluster.nodes),
        "TALLYHALL_TOKEN": cluster.token,
        "NODE_EXTRA_CA_CERTS": str(cluster.ca),
        "PORT": str(free_ports(2)),
        "SECRET": "secret",
        "SPOOL": str(spool),
        "OPENAI_BASE_URL": "",
    }
    with subprocess.Popen(
        [EXAMPLE / "start"],
        env=os.environ | settings,
        stdout=subprocess.PIPE,
        text=True,
        process_group=0,
    ) as api:
        try:
            assert api.stdout
            yield api.stdout.readline().removeprefix("ready ").strip()
        finally:
            os.killpg(api.pid, ending)


def chat(sdk: openai.OpenAI, index: int) -> str | None:
    if index % 2:
        return (
            sdk.chat.completions.create(model="large", messages=MESSAGES).choices[0].message.content
        )
    chunks = sdk.chat.completions.create(model="large", messages=MESSAGES, stream=True)
    return "".join(choice.delta.content or "" for chunk in chunks for choice in chunk.choices)


def refuses_too_long_a_reply(sdk: openai.OpenAI) -> bool:
    """It is beyond the unchecked cap too, so it may not run even if the cluster is slow."""
    with pytest.raises(openai.APIStatusError) as refused:
        sdk.chat.completions.create(model="large", messages=MESSAGES, n=128, max_tokens=64_000)
    assert refused.value.status_code in (429, 503)
    return refused.value.status_code == 429


def test_it_has_under_100_lines_of_code() -> None:
    lines = [line.strip() for line in (EXAMPLE / "api.js").read_text().splitlines()]
    assert sum(bool(line) and not line.startswith("//") for line in lines) < 100


def test_it_serves_through_an_outage_and_bills_once(tmp_path: Path) -> None:
    """On a cluster of its own, since its default plan would reach every other test."""
    cluster, spool, org = Cluster(tmp_path), tmp_path / "bills", uuid.uuid4().hex

    def seller(path: str, **body: object) -> Any:
        headers = {"Authorization": "Bearer secret"}
        return httpx.post(f"{url}/admin/{path}", json=body, headers=headers, timeout=60).json()

    def customer(name: str) -> openai.OpenAI:
        key = seller("keys", org=name, team="search", name="prod")["key"]
        return openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0)

    def serve(count: int) -> None:
        with ThreadPoolExecutor(count) as threads:
            assert set(threads.map(chat, [sdk] * count, range(count))) == {PROMPT}

    def money(workspace: str = org) -> tuple[int, int]:
        rows = cluster.ask("GET", f"/v1/workspaces/{workspace}/usage").get("usage", [])
        return next(((it["used"], it["held"]) for it in rows if it["name"] == "money"), (0, 0))

    def is_refused(caller: openai.OpenAI, status: int) -> bool:
        try:
            chat(caller, 0)
        except openai.APIStatusError as error:
            return error.status_code == status
        return False

    try:
        with started(cluster, spool, signal.SIGKILL) as url:
            sdk, banned = customer(org), customer("banned")
            assert [model.id for model in sdk.models.list()] == ["small", "large"]
            assert is_refused(sdk.with_options(api_key=f"{sdk.api_key}x"), 401)
            with pytest.raises(openai.BadRequestError, match="has no prices"):
                sdk.chat.completions.create(model="other", messages=MESSAGES)
            eventually(lambda: refuses_too_long_a_reply(customer("greedy")))
            assert seller("credit", org="new", micros=7, payment="pay_1")["status"] == "granted"
            serve(10)
            eventually(lambda: money() == (10 * COST, 0))
            assert seller("credit", org=org, micros=7, payment="pay_1")["status"] == "granted"
            cluster.ask("PUT", "/v1/workspaces/banned", {"plan": "free", "suspended": True})
            eventually(lambda: is_refused(banned, 429))
            with cluster.frozen(*cluster.nodes):
                serve(20)
                assert is_refused(banned, 503)
            eventually(lambda: money() == (30 * COST, 0))
            cluster.freeze(*cluster.nodes)
            serve(20)
        with cluster.killed(*cluster.nodes):
            assert len([*spool.iterdir()]) >= 20
        with started(cluster, spool, signal.SIGTERM) as url:
            eventually(lambda: not any(spool.iterdir()))
            assert money() == (50 * COST, 0)
            assert money("greedy") == (0, 0)
            headers = {"Authorization": f"Bearer {sdk.api_key}"}
            days = httpx.get(f"{url}/v1/usage/daily", headers=headers, timeout=60).json()
            assert days["status"] == "ok"
            assert all(day["labels"] == {"model": "large"} for day in days["history"])
            window = {"from": datetime.now(UTC), "before": datetime.now(UTC) + timedelta(days=32)}
            rows = seller("invoice", org=org, **{k: at.isoformat() for k, at in window.items()})
            assert ("money", 50 * COST) in [(row["name"], row["used"]) for row in rows["usage"]]
            words: Any = [{"role": "user", "content": "one " * 5_000}]
            with customer(org).chat.completions.create(
                model="large", messages=words, stream=True
            ) as dropped:
                next(dropped)
            # A hang-up bills the estimates: the prompt, and some of the reply.
            eventually(lambda: money()[1] == 0 and money()[0] > 50 * COST)
            assert 10_000 < money()[0] - 50 * COST < 50_000
    finally:
        for node in cluster.nodes:
            with suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGCONT)
        cluster.stop()
