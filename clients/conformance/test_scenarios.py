"""What every client must do, on a real cluster."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from cluster import Cluster, eventually
from conftest import Driver

TEN = {"tokens": 10}


def test_a_key_is_charged_once(client: Driver, cluster: Cluster, workspace: str) -> None:
    first = client("charge", workspace, amounts=TEN, key="k")
    again = client("charge", workspace, amounts=TEN, key="k")
    assert (first["status"], first.get("replayed", False)) == ("allowed", False)
    assert (again["status"], again["replayed"]) == ("allowed", True)
    assert client("charge", workspace, amounts={"tokens": 11}, key="k")["status"] == "mismatch"
    assert cluster.figures(workspace) == (10, 0)


def test_keys_are_made_and_can_be_looked_up(client: Driver, workspace: str) -> None:
    first, second = (client("charge", workspace, amounts=TEN) for _ in range(2))
    assert first["key"] != second["key"]
    found = client("lookup", workspace, key=first["key"])
    assert (found["decision"], found["amounts"]) == ("allowed", TEN)


@pytest.mark.parametrize(
    ("fields", "status"),
    [
        ({"amounts": {"tokens": 101}}, "denied"),
        ({"amounts": {"tokens": 1, "requests": 101}}, "denied"),
        ({"amounts": {"tokkens": 1}}, "no_limit"),
        ({"amounts": {"tokens": -1}}, "invalid"),
        ({"amounts": TEN, "key": ""}, "invalid"),
        ({"amounts": TEN, "finish_only": True}, "voided"),
        ({"amounts": TEN, "token": "wrong"}, "unauthorized"),
    ],
)
def test_a_refusal_fails_closed(
    client: Driver, cluster: Cluster, workspace: str, fields: Any, status: str
) -> None:
    answer = client("charge", workspace, **fields)
    assert (answer["status"], answer["allowed"]) == (status, False)
    assert cluster.figures(workspace) == (0, 0)


def test_limits_grants_and_usage_in_an_awkward_workspace(client: Driver) -> None:
    workspace = f"Zoë & 日本/50%+?#{uuid.uuid4()}"
    assert client("put_limit", workspace, name="tokens", limit=5)["status"] == "ok"
    assert client("check", workspace, amounts=TEN)["status"] == "denied"
    for _ in range(2):
        assert client("grant", workspace, name="tokens", amount=7, key="g")["status"] == "granted"
    [after] = client("charge", workspace, amounts=TEN, key="é 🔑", include_usage=True)["usage"]
    [read] = client("usage", workspace)["usage"]
    assert (after["used"], read["used"], read["limit"]) == (10, 10, 12)


def test_holds_by_hand(client: Driver, cluster: Cluster, workspace: str) -> None:
    for key in ("a", "b"):
        assert client("reserve", workspace, amounts=TEN, key=key, ttl_ms=60_000)["hold"] == "open"
    assert client("extend", workspace, key="a", ttl_ms=90_000)["status"] == "extended"
    assert cluster.figures(workspace) == (0, 20)
    assert client("release", workspace, key="b")["status"] == "released"
    assert client("commit", workspace, key="a", amounts={"tokens": 105})["shortfall"] == {
        "tokens": 5
    }
    assert client("commit", workspace, key="b")["status"] == "conflict"
    assert cluster.figures(workspace) == (100, 0)


@pytest.mark.parametrize(
    ("steps", "ending", "used"),
    [
        ([], "returned", 10),
        (["use", "extend", "use"], "returned", 2),
        (["fail"], "failed", 0),
        (["use", "fail"], "failed", 1),
    ],
)
def test_a_scope_settles_itself(
    client: Driver, cluster: Cluster, workspace: str, steps: list[str], ending: str, used: int
) -> None:
    answer = client("scope", workspace, amounts=TEN | {"requests": 1}, ttl_ms=60_000, steps=steps)
    assert answer == {"status": ending, "ran": True}
    assert cluster.figures(workspace) == (used, 0)


def test_a_scope_does_not_start_when_denied(client: Driver, workspace: str) -> None:
    answer = client("scope", workspace, amounts={"tokens": 101}, ttl_ms=60_000, steps=[])
    assert answer == {"status": "denied", "ran": False}


@pytest.mark.parametrize("ending", ["commit", "release"])
def test_a_scope_does_not_start_on_a_hold_that_has_ended(
    client: Driver, workspace: str, ending: str
) -> None:
    hold = {"amounts": TEN, "key": "k", "ttl_ms": 60_000}
    client("reserve", workspace, **hold)
    client(ending, workspace, key="k")
    assert client("scope", workspace, **hold, steps=[]) == {"status": "allowed", "ran": False}


def test_a_scope_that_outlives_its_hold_says_so(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    answer = client("scope", workspace, amounts=TEN, ttl_ms=500, steps=["sleep"])
    assert answer == {"status": "expired", "ran": True}
    eventually(lambda: cluster.figures(workspace) == (0, 0))


def test_a_moving_workspace_is_waited_for(client: Driver, cluster: Cluster, workspace: str) -> None:
    stall_end = time.monotonic() + 1
    with ThreadPoolExecutor() as background:
        split = background.submit(
            cluster.post, "/v1/admin/split", workspace=workspace, ways=2, stall_ms=1_000
        )
        answers = [client("charge", workspace, amounts=TEN, key="k")]
        while not split.done() or time.monotonic() < stall_end:
            answers.append(client("charge", workspace, amounts={"tokens": 0}))
    assert split.result()["status"] == "ok"
    assert {answer["status"] for answer in answers} == {"allowed"}
    assert client("charge", workspace, amounts=TEN, key="k")["replayed"]
    assert cluster.figures(workspace) == (10, 0)


def test_a_frozen_leader_is_passed_over(client: Driver, cluster: Cluster, workspace: str) -> None:
    assert client("charge", workspace, amounts=TEN)["allowed"]
    with cluster.frozen(cluster.leader_of(workspace)):
        assert client("charge", workspace, amounts=TEN)["allowed"]
    assert cluster.figures(workspace) == (20, 0)


def test_a_call_in_doubt_is_unknown_until_finished(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    eventually(
        lambda: client("charge", workspace, amounts={"tokens": 0}, timeout_ms=300)["allowed"]
    )
    with cluster.frozen(*cluster.nodes):
        answer = client("charge", workspace, amounts=TEN, timeout_ms=300)
    # Over HTTP a new connection that hangs is proof that nothing was sent.
    assert answer["status"] in ("unknown", "busy")
    assert not answer["allowed"]
    truth = client("charge", workspace, amounts=TEN, key=answer["key"], finish_only=True)["status"]
    assert (truth, cluster.figures(workspace)) in [("allowed", (10, 0)), ("voided", (0, 0))]
    assert answer["status"] == "unknown" or truth == "voided"
