"""What every client's calls must do, on a real cluster."""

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
        ({"amounts": TEN, "key": "\ud800"}, "invalid"),
        ({"amounts": TEN, "key": "k" * 256}, "invalid"),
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
    assert client("put_limit", workspace, name="tokens", limit=5, period="year")["status"] == "ok"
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


def test_reports_by_hand(client: Driver, cluster: Cluster, workspace: str) -> None:
    client("reserve", workspace, amounts=TEN, key="k", ttl_ms=60_000)
    for total in (4, 2):
        answer = client("report", workspace, key="k", amounts={"tokens": total}, ttl_ms=60_000)
        assert (answer["status"], answer["amounts"]) == ("reported", {"tokens": 4})
    assert cluster.figures(workspace) == (0, 10)
    for total in (6, 6, 9):
        answer = client("report", workspace, key="k", amounts={"tokens": total}, final=True)
        assert (answer["status"], cluster.figures(workspace)) == ("committed", (total, 0))


def test_a_hold_has_one_owner(client: Driver, workspace: str) -> None:
    hold = {"amounts": TEN, "key": "k", "ttl_ms": 60_000}
    answers = [client("reserve", workspace, **hold, owner=owner) for owner in "aba"]
    assert [answer["status"] for answer in answers] == ["allowed", "conflict", "allowed"]


def test_recorded_work_that_does_not_fit_is_overage(client: Driver, workspace: str) -> None:
    for _ in range(2):
        answer = client("record", workspace, amounts={"tokens": 130}, key="k")
        assert (answer["status"], answer["shortfall"]) == ("committed", {"tokens": 30})
    usage = {each["name"]: each for each in client("usage", workspace)["usage"]}
    assert (usage["tokens"]["used"], usage["tokens"]["overage"]) == (100, 30)


def test_a_replaced_limit_keeps_its_usage(client: Driver, workspace: str) -> None:
    client("charge", workspace, amounts=TEN)
    yearly = {"name": "tokens", "limit": 5, "period": "year"}
    assert client("put_limit", workspace, **yearly)["status"] == "conflict"
    assert client("put_limit", workspace, **yearly, replace=True)["status"] == "ok"

    def tokens(**options: bool) -> list[tuple[int, bool]]:
        usage = client("usage", workspace, **options)["usage"]
        return sorted((u["used"], u.get("deleted", False)) for u in usage if u["name"] == "tokens")

    assert tokens() == [(0, False)]
    assert tokens(include_deleted=True) == [(0, False), (10, True)]


@pytest.mark.parametrize("name", ["", ".", ".."])
def test_a_name_cannot_change_which_endpoint_is_called(
    client: Driver, workspace: str, name: str
) -> None:
    limit = {"limit": 1, "period": "lifetime"}
    assert client("put_limit", workspace, name=name, **limit)["status"] == "invalid"
    assert client("usage", name)["status"] == "invalid"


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


def test_a_lookup_shows_what_an_open_hold_has_reported(client: Driver, workspace: str) -> None:
    client("reserve", workspace, key="job", amounts={"tokens": 5}, ttl_ms=600_000)
    assert client("lookup", workspace, key="job").get("reported") is None
    client("report", workspace, key="job", amounts={"tokens": 8}, ttl_ms=600_000)
    assert client("lookup", workspace, key="job")["reported"] == {"tokens": 8}
    client("report", workspace, key="job", amounts={"tokens": 8}, final=True)
    assert client("lookup", workspace, key="job").get("reported") is None
