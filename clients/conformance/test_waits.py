"""A denial carries its wait through every interface. waits.csv has the cases."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from cluster import LAUNCHER, Cluster
from conftest import Driver

LINES = Path(__file__).with_name("waits.csv").read_text().splitlines()
CASES = [line.split(",") for line in LINES if not line.startswith("#")]
# A window counts in tenths of its period, and work may fall anywhere in its tenth.
WINDOW_SLOT_SECONDS = 360

# Takes the amounts, and returns denials.
Check = Callable[[Callable[[dict[str, int]], list[Any]]], None]


@pytest.fixture(params=CASES, ids=lambda case: case[0])
def check(request: pytest.FixtureRequest, cluster: Cluster, workspace: str) -> Check:
    _, period, taken, asked, seconds = request.param

    def run(deny: Callable[[dict[str, int]], list[Any]]) -> None:
        began = time.monotonic()
        anchor = (datetime.now(UTC) - timedelta(seconds=1)).isoformat(timespec="milliseconds")
        terms: dict[str, object] = {"limit": 10, "period": period}
        terms |= {"period": "hour", "sliding": True} if period == "sliding" else {}
        terms |= {"anchor": anchor} if period == "hour" else {}
        assert cluster.ask("PUT", f"/v1/workspaces/{workspace}/limits/t", terms)["status"] == "ok"
        first = {"workspace": workspace, "key": "first", "amounts": {"t": 10}}
        op, ttl = ("reserve", {"ttl_ms": 600_000}) if taken == "hold" else ("charge", {})
        assert cluster.ask("POST", f"/v1/{op}", first | ttl)["status"] == "allowed"

        denials = deny({"t": int(asked)})
        slack = time.monotonic() - began + 2 + (WINDOW_SLOT_SECONDS if period == "sliding" else 0)
        for denial in denials:
            assert denial["status"] == "denied"
            if seconds:
                assert int(seconds) - slack <= denial["retry_after_ms"] / 1000 <= int(seconds)
            else:
                assert denial.get("retry_after_ms") is None

    return run


def test_every_client_passes_the_wait_on(client: Driver, workspace: str, check: Check) -> None:
    check(
        lambda amounts: [
            client("charge", workspace, key="k", amounts=amounts),
            client("charge", workspace, key="k", amounts=amounts),
            client("reserve", workspace, amounts=amounts, ttl_ms=60_000),
            client("check", workspace, amounts=amounts),
        ]
    )


def test_a_single_call_has_it_in_its_body_and_its_header(
    cluster: Cluster, workspace: str, check: Check
) -> None:
    def deny(amounts: dict[str, int]) -> list[Any]:
        reply = cluster.http.post("/v1/check", json={"workspace": workspace, "amounts": amounts})
        seconds = int(reply.headers.get("Retry-After", 0))
        assert seconds * 1000 == reply.json().get("retry_after_ms", 0)
        return [reply.json()]

    check(deny)


def test_both_forms_of_a_batch_have_it(cluster: Cluster, workspace: str, check: Check) -> None:
    def deny(amounts: dict[str, int]) -> list[Any]:
        call = {"op": "charge", "workspace": workspace, "amounts": amounts}
        requests = [call | {"key": f"k{index}"} for index in range(50)]
        whole = cluster.post("/v1/batch", requests=requests)["answers"]
        accept = {"Accept": "application/x-ndjson"}
        lines = cluster.http.post("/v1/batch", json={"requests": requests}, headers=accept).text
        assert len(whole) == len(lines.splitlines()) == 50
        return [*whole, *map(json.loads, lines.splitlines())]

    check(deny)


def test_the_command_line_prints_it(cluster: Cluster, workspace: str, check: Check) -> None:
    def deny(amounts: dict[str, int]) -> list[Any]:
        words = ["reserve", workspace, "k", f"t={amounts['t']}", "--json"]
        access = ["--url", cluster.nodes[0]["http"], "--ca", str(cluster.ca)]
        environment = os.environ | {"TALLYHALL_TOKEN": cluster.token}
        run = subprocess.run(
            [LAUNCHER, *words, *access], env=environment, capture_output=True, check=False
        )
        return [json.loads(run.stdout)]

    check(deny)
