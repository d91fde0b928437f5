"""The FastAPI example under uvicorn, on the installed Python client."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass

import httpx
import pytest
from cluster import ROOT, Cluster, eventually
from conftest import INSTALLED
from gateway import (
    check_expired_key_is_no_repeat,
    check_record_key_is_safe,
    check_voided_key_is_no_repeat,
)


@dataclass
class Service:
    process: subprocess.Popen[bytes]
    http: httpx.Client


@pytest.fixture
def service(cluster: Cluster, workspace: str) -> Iterator[Service]:
    settings = {
        "TALLYHALL_URL": ",".join(node["http"] for node in cluster.nodes),
        "TALLYHALL_TOKEN": cluster.token,
        "TALLYHALL_CA": str(cluster.ca),
        "PYTHONPATH": str(INSTALLED / "python"),
    }
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        process = subprocess.Popen(
            [sys.executable, "-m", "uvicorn", "app:app", "--fd", str(listener.fileno())],
            cwd=ROOT / "examples" / "fastapi",
            env=os.environ | settings,
            pass_fds=[listener.fileno()],
        )
    with process, httpx.Client(base_url=url, params={"workspace": workspace}, timeout=60) as http:
        yield Service(process, http)
        process.kill()


def test_calls_are_billed_and_refusals_keep_their_meaning(
    service: Service, cluster: Cluster, workspace: str
) -> None:
    def chat(key: str, max_tokens: int) -> httpx.Response:
        query: dict[str, str | int] = {"prompt": "a b c d e", "max_tokens": max_tokens}
        return service.http.get("/chat", params=query, headers={"Idempotency-Key": key})

    assert service.http.get("/count", params={"prompt": "two words"}).json() == {"words": 2}
    assert service.http.get("/count").status_code == 422
    assert cluster.usage(workspace)["requests"]["used"] == 1
    assert service.http.get("/count", params={"prompt": "", "workspace": "x"}).status_code == 404

    assert chat("once", 50).text == "a b c d e "
    assert chat("once", 50).status_code == 409
    assert chat("large", 101).status_code == 429
    eventually(lambda: cluster.figures(workspace) == (5, 0))


def test_a_caller_that_hangs_up_pays_for_what_was_sent(
    service: Service, cluster: Cluster, workspace: str
) -> None:
    with service.http.stream("GET", "/chat", params={"prompt": "word " * 100}) as reply:
        next(reply.iter_text())
    eventually(lambda: cluster.figures(workspace)[1] == 0, seconds=30)
    assert 1 <= cluster.figures(workspace)[0] < 100


def test_a_caller_cannot_take_the_record_key_of_its_stream(
    service: Service, cluster: Cluster, workspace: str
) -> None:
    check_record_key_is_safe(str(service.http.base_url.join("/chat")), cluster, workspace)


def test_an_expired_key_is_no_repeat(service: Service, cluster: Cluster, workspace: str) -> None:
    check_expired_key_is_no_repeat(str(service.http.base_url.join("/chat")), cluster, workspace)


def test_a_voided_key_is_no_repeat(service: Service, cluster: Cluster, workspace: str) -> None:
    check_voided_key_is_no_repeat(str(service.http.base_url.join("/chat")), cluster, workspace)


def test_a_stream_is_finished_and_billed_before_the_service_stops(
    service: Service, cluster: Cluster, workspace: str
) -> None:
    with service.http.stream("GET", "/chat", params={"prompt": "word " * 20}) as reply:
        service.process.terminate()
        assert len(reply.read().split()) == 20
    service.process.wait()
    assert cluster.figures(workspace) == (20, 0)
