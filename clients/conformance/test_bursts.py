"""Many calls at once through one client that speaks HTTP, on a real cluster."""

import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from cluster import Cluster, eventually
from conftest import DRIVERS, Driver

pytestmark = pytest.mark.parametrize("client", sorted(DRIVERS.keys() - {"java"}), indirect=True)


def charge(workspace: str, key: str, meter: str = "tokens", amount: int = 1) -> dict[str, Any]:
    return {"workspace": workspace, "key": key, "amounts": {meter: amount}}


def test_each_call_of_a_burst_gets_its_own_answer(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    calls = [charge(workspace, f"é{number // 2}") for number in range(600)]
    calls[100:100] = [
        charge(workspace, "unreadable", "\ud800"),
        charge(workspace, "k" * 2_000_000),
        charge(workspace, "typo", "tokkens"),
    ]
    answers = client("burst", workspace, charges=calls)
    by_key = {(answer["key"], answer["status"]) for answer in answers}
    assert len(answers) == len(calls)
    assert Counter(status for _, status in by_key) == {
        "allowed": 100,
        "denied": 200,
        "invalid": 2,
        "no_limit": 1,
    }
    assert cluster.figures(workspace) == (100, 0)


def test_a_stalled_workspace_does_not_hold_up_its_neighbour(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    stalled = uuid.uuid4().hex
    cluster.put(stalled, "tokens", 1_000, "lifetime", "tokens")
    assert cluster.post("/v1/admin/split", workspace=stalled, ways=2)["status"] == "ok"

    def is_stalled() -> bool:
        """A crowded machine alone can miss a short timeout, before the stall has begun."""
        answer = client("charge", stalled, amounts={"tokens": 0}, timeout_ms=1_000)
        return not answer["allowed"]

    calls = [
        charge(each, f"{each}{number}") for number in range(50) for each in (stalled, workspace)
    ]
    with ThreadPoolExecutor() as background:
        stall = {"workspace": stalled, "ways": 4, "stall_ms": 5_000}
        background.submit(cluster.post, "/v1/admin/split", **stall)
        eventually(is_stalled)
        answers = client("burst", workspace, charges=calls)
    assert {answer["status"] for answer in answers} == {"allowed"}
    # The answers are in the order in which they came, and at least one range was stalled.
    assert all(answer["key"].startswith(stalled) for answer in answers[-10:])
    assert cluster.figures(stalled) == cluster.figures(workspace) == (50, 0)


def test_a_burst_is_charged_once_when_a_leader_dies(client: Driver, cluster: Cluster) -> None:
    workspace = uuid.uuid4().hex
    cluster.put(workspace, "tokens", 10**9, "lifetime", "tokens")
    leader = cluster.leader_of(workspace)
    client.send("burst", workspace, charges=[charge(workspace, str(n)) for n in range(10_000)])
    eventually(lambda: cluster.figures(workspace)[0] > 0)
    with cluster.killed(leader):
        answers = client.receive()
    assert Counter(answer["status"] for answer in answers) == {"allowed": 10_000}
    assert cluster.figures(workspace) == (10_000, 0)
