"""Calls through nginx and HAProxy. Each fault is shared, to save time."""

import json
import re
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from urllib.parse import quote

import proxies
import pytest
from cluster import ROOT, Cluster, eventually
from conftest import Driver
from test_bursts import charge

SHIPPED = ["nginx", "haproxy"]


@pytest.fixture(scope="module")
def urls(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    with ExitStack() as stack:
        yield {
            proxy.__name__: stack.enter_context(proxy(cluster, tmp_path_factory.mktemp("proxy")))
            for proxy in (proxies.nginx, proxies.haproxy, proxies.nginx_by_default)
        }


@pytest.fixture(scope="module")
def clients(cluster: Cluster, urls: dict[str, str]) -> Iterator[dict[str, Driver]]:
    drivers = {name: Driver("python-async", cluster, via=urls[name]) for name in SHIPPED}
    yield drivers
    for driver in drivers.values():
        driver.stop()


@pytest.mark.parametrize("proxy", SHIPPED)
def test_names_refusals_and_limits_pass_unchanged(
    proxy: str, clients: dict[str, Driver], cluster: Cluster
) -> None:
    client, workspace = clients[proxy], f"a/b//é %2F?{proxy}"
    assert client("put_limit", workspace, name="tokens", limit=5, period="day")["status"] == "ok"
    calls = [
        charge(workspace, "fits", amount=5),
        charge(workspace, "too much", amount=6),
        charge(workspace, "k" * 1_100_000),
    ]
    answers = [client("charge", **call)["status"] for call in calls]
    assert answers == ["allowed", "denied", "invalid"]
    assert cluster.figures(quote(workspace, safe="")) == (5, 0)


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_a_name_that_climbs_above_the_root_passes_nginx(
    language: str, urls: dict[str, str], cluster: Cluster
) -> None:
    client, workspace = Driver(language, cluster, via=urls["nginx"]), f"../../../{language} +&"
    answers = [
        client("put_limit", workspace, name="tokens", limit=5, period="lifetime"),
        client("grant", workspace, name="tokens", amount=2, key="top-up"),
        client("usage", workspace, include_deleted=True),
    ]
    client.stop()
    assert [answer["status"] for answer in answers] == ["ok", "granted", "ok"]
    assert cluster.usage(quote(workspace, safe=""))["tokens"]["limit"] == 7


def test_nginx_never_takes_every_node_out_of_service() -> None:
    settings = (ROOT / "deploy" / "nginx.conf").read_text()
    nodes = set(re.findall(r"server (\S+:7400)", settings))
    assert len(nodes) == 3
    assert set(re.findall(r"server (\S+) backup max_fails=0;", settings)) == nodes


def test_an_answer_does_not_wait_for_a_stalled_one_in_its_batch(
    urls: dict[str, str], cluster: Cluster, workspace: str
) -> None:
    def ranges_of(name: str) -> set[int]:
        found = cluster.http.get("/v1/admin/ranges", params={"workspace": name}).json()["ranges"]
        return {each["id"] for each in found}

    # A stall holds up the whole range, so the two must not share one.
    stalled = uuid.uuid4().hex
    while ranges_of(stalled) & ranges_of(workspace):
        stalled = uuid.uuid4().hex
    cluster.put(stalled, "tokens", 1_000, "lifetime", "tokens")
    assert cluster.post("/v1/admin/split", workspace=stalled, ways=2)["status"] == "ok"
    # A split answers as its stall begins.
    stall = {"workspace": stalled, "ways": 4, "stall_ms": 20_000}
    assert cluster.post("/v1/admin/split", **stall)["status"] == "ok"

    def first_piece(url: str) -> list[str]:
        """The workspaces that are answered in it."""
        calls = [charge(each, uuid.uuid4().hex, amount=0) for each in [stalled] * 20 + [workspace]]
        with cluster.http.stream(
            "POST",
            f"{url}/v1/batch",
            headers={"Accept": "application/x-ndjson"},
            json={"requests": [{"op": "charge"} | call for call in calls]},
        ) as response:
            lines = next(response.iter_text()).splitlines()
        return [json.loads(line)["workspace"] for line in lines]

    def streams(url: str) -> bool:
        return first_piece(url) == [workspace]

    for url in urls.values():
        eventually(partial(streams, url))


def test_a_burst_is_charged_once_when_a_node_dies(
    clients: dict[str, Driver], cluster: Cluster
) -> None:
    workspace = uuid.uuid4().hex
    cluster.put(workspace, "tokens", 10**9, "lifetime", "tokens")
    leader = cluster.leader_of(workspace)
    for name in SHIPPED:
        calls = [charge(workspace, f"{name}{n}") for n in range(10_000)]
        clients[name].send("burst", workspace, charges=calls)
    eventually(lambda: cluster.figures(workspace)[0] > 0)
    with cluster.killed(leader):
        answers = [answer for name in SHIPPED for answer in clients[name].receive()]
    assert Counter(answer["status"] for answer in answers) == {"allowed": 20_000}
    assert cluster.figures(workspace) == (20_000, 0)
