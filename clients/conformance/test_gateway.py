"""The example gateway, on the installed TypeScript client."""

import os
import subprocess
from collections.abc import Iterator

import httpx
import pytest
from cluster import Cluster, eventually
from conftest import INSTALLED


@pytest.fixture(scope="module")
def chat(cluster: Cluster) -> Iterator[str]:
    settings = {
        "TALLYHALL_URL": cluster.nodes[0]["http"],
        "TALLYHALL_TOKEN": cluster.token,
        "NODE_EXTRA_CA_CERTS": str(cluster.ca),
        "PORT": "0",
    }
    command = ["node", str(INSTALLED / "llm-gateway" / "main.js")]
    with subprocess.Popen(command, env=os.environ | settings, stdout=subprocess.PIPE) as gateway:
        assert gateway.stdout
        yield gateway.stdout.readline().split()[1].decode() + "/chat"
        gateway.terminate()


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
