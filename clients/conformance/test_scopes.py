"""What every client's scoped reservations must do, on a real cluster."""

import hashlib
import json
import signal
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, eventually
from conftest import Driver

TEN = {"tokens": 10}
HOLD: dict[str, Any] = {"amounts": TEN, "key": "clé", "ttl_ms": 3_600_000}
RECORD_KEY = "record:" + hashlib.sha256("clé".encode()).hexdigest()


class Gate:
    """The step `wait` makes the folder `reached`, and goes on once there is a file `open`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def start(self, client: Driver, workspace: str, steps: list[str], **fields: object) -> None:
        client.send("scope", workspace, **HOLD | fields, steps=steps, gate=str(self.folder))
        eventually((self.folder / "reached").exists)

    def open(self) -> None:
        (self.folder / "open").touch()


@pytest.fixture
def gate(tmp_path: Path) -> Gate:
    return Gate(tmp_path)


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


@pytest.mark.parametrize(
    ("steps", "ending", "used"),
    [([], "returned", 0), (["use"], "returned", 1), (["fail"], "failed", 0)],
)
def test_a_stream_counts_from_zero(
    client: Driver, cluster: Cluster, workspace: str, steps: list[str], ending: str, used: int
) -> None:
    assert client("scope", workspace, **HOLD, steps=steps, streams=True)["status"] == ending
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


def test_only_one_of_two_overlapping_scopes_runs(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    answer = client("scope", workspace, **HOLD, steps=["use", "twin", "use"])
    assert answer == {
        "status": "returned",
        "ran": True,
        "twin": {"status": "conflict", "ran": False},
    }
    assert cluster.figures(workspace) == (2, 0)


def test_a_scope_never_resumes_a_hold(client: Driver, cluster: Cluster, workspace: str) -> None:
    client("reserve", workspace, **HOLD)
    assert client("scope", workspace, **HOLD, steps=[]) == {"status": "conflict", "ran": False}
    assert cluster.figures(workspace) == (0, 10)


def test_a_scope_returns_usage(client: Driver, workspace: str) -> None:
    answer = client("scope", workspace, **HOLD, steps=["use"], include_usage=True)
    assert answer["remaining"] == [90, 99]


def test_a_scope_extends_itself(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate
) -> None:
    gate.start(client, workspace, ["use", "wait"], ttl_ms=3_000)
    time.sleep(4.5)
    hold = cluster.post("/v1/lookup", workspace=workspace, key="clé")["hold"]
    gate.open()
    assert (client.receive()["status"], hold) == ("returned", "open")
    assert cluster.figures(workspace) == (1, 0)


@pytest.mark.parametrize(
    ("steps", "ending", "used"),
    [(["wait"], "returned", 10), (["use", "wait", "use", "fail"], "failed", 2)],
)
def test_work_that_outlasts_its_hold_is_billed(
    client: Driver,
    cluster: Cluster,
    workspace: str,
    gate: Gate,
    steps: list[str],
    ending: str,
    used: int,
) -> None:
    gate.start(client, workspace, steps, ttl_ms=1_000)
    client.signal(signal.SIGSTOP)
    try:
        eventually(lambda: cluster.figures(workspace)[1] == 0)
    finally:
        client.signal(signal.SIGCONT)
        gate.open()
    assert client.receive()["status"] == ending
    found = cluster.post("/v1/lookup", workspace=workspace, key="clé")
    assert found["billed"] == {"tokens": used}
    assert cluster.figures(workspace) == (used, 0)


def test_a_scope_cancelled_while_it_reserves_leaves_no_hold(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    with cluster.frozen(*cluster.nodes):
        answer = client("scope", workspace, **HOLD, steps=[], cancel_after_ms=200)
    assert answer == {"status": "cancelled", "ran": False}
    eventually(
        lambda: cluster.post("/v1/lookup", workspace=workspace, key="clé").get("hold") == "released"
    )
    assert cluster.figures(workspace) == (0, 0)


def test_closing_settles_the_hold_and_later_work_is_billed_too(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate
) -> None:
    # A timeout of its own gets a client of its own.
    gate.start(client, workspace, ["use", "close", "wait", "use", "use"], timeout_ms=29_000)
    at_close = cluster.figures(workspace)
    gate.open()
    assert client.receive()["status"] == "returned"
    assert (at_close, cluster.figures(workspace)) == ((1, 0), (3, 0))


@pytest.mark.parametrize(
    "steps",
    [["use", "use"], ["use", "drain"], ["use", "close", "use"], ["use", "close", "drain"]],
    ids=" ".join,
)
def test_a_process_that_is_stopped_during_the_work_settles_first(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate, steps: list[str]
) -> None:
    doomed = Driver(client.language, cluster)
    gate.start(doomed, workspace, [*steps, "wait"])
    doomed.signal(signal.SIGTERM)
    doomed.stop()
    assert cluster.figures(workspace) == (2, 0)


def test_work_whose_hold_was_released_is_recorded(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate
) -> None:
    gate.start(client, workspace, ["use", "wait", "use"])
    cluster.post("/v1/release", workspace=workspace, key="clé")
    gate.open()
    assert client.receive()["status"] == "returned"
    found = cluster.post("/v1/lookup", workspace=workspace, key=RECORD_KEY)
    assert (found["committed"], cluster.figures(workspace)) == ({"tokens": 2}, (2, 0))


@pytest.mark.parametrize("steps", [["use"], ["use", "request"]], ids=" ".join)
def test_late_work_is_recorded_on_the_meters_that_still_have_a_limit(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate, steps: list[str]
) -> None:
    gate.start(client, workspace, [*steps, "wait"], amounts=TEN | {"requests": 1})
    cluster.post("/v1/release", workspace=workspace, key="clé")
    deleted = cluster.http.delete(f"/v1/workspaces/{workspace}/limits/requests")
    gate.open()
    assert (client.receive()["status"], deleted.is_success) == ("returned", True)
    assert cluster.figures(workspace) == (1, 0)


@pytest.mark.parametrize(
    ("steps", "calls"),
    [
        (["use", "wait"], [("report", 1, {})]),
        (["wait"], [("release", 10, None), ("record", 10, {"tokens": 7})]),
        (["use", "close", "wait", "use", "use"], [("report", 1, {}), ("report", 3, {})]),
    ],
    ids=["committed", "lapsed", "went on"],
)
def test_a_scope_logs_each_call_as_the_cluster_has_it(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate, steps: list[str], calls: list[Any]
) -> None:
    key = 'a "clé" \\'
    cluster.post("/v1/charge", workspace=workspace, key="other", amounts={"tokens": 90})
    # A timeout of its own gets a client of its own.
    gate.start(client, workspace, steps, key=key, logs=True, timeout_ms=28_000 + len(steps))
    if calls[0][0] == "release":
        cluster.post("/v1/release", workspace=workspace, key=key)
        cluster.post("/v1/charge", workspace=workspace, key="more", amounts={"tokens": 7})
    gate.open()
    answer = client.receive()
    lines = [json.loads(line) for line in answer["log"]]
    assert [(it["op"], it["amounts"]["tokens"], it.get("shortfall")) for it in lines] == calls
    for line in [*lines, lines[-1] | {"decided_at": answer["decided_at"]}]:
        call = {name: line[name] for name in ("workspace", "key")}
        # Only a repeat of the report tells when late work was billed.
        if line["op"] == "report" and line["amounts"] != lines[0]["amounts"]:
            found = cluster.post("/v1/report", **call, amounts=line["amounts"], final=True)
        else:
            found = cluster.post("/v1/lookup", **call)
        times = {datetime.fromisoformat(each["decided_at"]) for each in (line, found)}
        assert len(times) == 1


def test_work_after_an_expiry_is_billed_on_the_meters_that_still_have_a_limit(
    client: Driver, cluster: Cluster, workspace: str, gate: Gate
) -> None:
    steps, amounts = ["wait", "use", "request"], TEN | {"requests": 1}
    gate.start(client, workspace, steps, amounts=amounts, ttl_ms=1_000)
    client.signal(signal.SIGSTOP)
    try:
        eventually(lambda: cluster.figures(workspace) == (0, 0))
        cluster.http.delete(f"/v1/workspaces/{workspace}/limits/requests").raise_for_status()
    finally:
        client.signal(signal.SIGCONT)
        gate.open()
    assert (client.receive()["status"], cluster.figures(workspace)) == ("returned", (1, 0))


def test_a_scope_cannot_take_a_record_key(client: Driver, workspace: str) -> None:
    answer = client("scope", workspace, **HOLD | {"key": RECORD_KEY}, steps=[])
    assert answer["status"] == "invalid"


def test_a_change_that_was_given_up_cannot_undo_a_later_one(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    node = cluster.nodes[2]
    stuck = Driver(
        client.language, cluster, node["binary" if client.language == "java" else "http"]
    )
    stuck("usage", workspace, timeout_ms=2_000)
    change = {"name": "tokens", "period": "lifetime"}
    with cluster.frozen(node):
        given_up = stuck("put_limit", workspace, **change, limit=7, timeout_ms=2_000)
        later = client("put_limit", workspace, **change, limit=5_000)
    stuck("usage", workspace)
    stuck.stop()
    assert later["status"] == "ok", given_up
    assert cluster.usage(workspace)["tokens"]["limit"] == 5_000


def test_an_admin_change_with_an_overtaken_ticket_changes_nothing(cluster: Cluster) -> None:
    def revoke(ticket: str) -> Any:
        headers = {"Tallyhall-Ticket": ticket}
        return cluster.http.delete("/v1/admin/tokens/rotated", headers=headers).json()

    def names() -> list[str]:
        return [token["name"] for token in cluster.http.get("/v1/admin/tokens").json()["tokens"]]

    ticket = revoke("none")["ticket"]
    token = {"name": "rotated", "scopes": ["read"]}
    headers = {"Tallyhall-Ticket": cluster.post("/v1/admin/tokens", **token)["ticket"]}
    made = cluster.http.post("/v1/admin/tokens", json=token, headers=headers)
    assert made.json()["status"] == "ok"
    assert revoke(ticket)["status"] == "busy"
    assert "rotated" in names()
    assert revoke(revoke("none")["ticket"])["status"] == "ok"
    assert "rotated" not in names()


def test_a_change_with_an_overtaken_ticket_changes_nothing(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    def put(ticket: str) -> Any:
        path, body = f"/v1/workspaces/{workspace}/limits/tokens", {"limit": 7, "period": "lifetime"}
        return cluster.http.put(path, json=body, headers={"Tallyhall-Ticket": ticket}).json()

    ticket = put("none")["ticket"]
    assert cluster.usage(workspace)["tokens"]["limit"] == 100
    later = client("put_limit", workspace, name="tokens", period="lifetime", limit=5_000)
    assert later["status"] == "ok"
    assert [put(ticket)["status"], put("-1")["status"]] == ["busy", "invalid"]
    assert cluster.usage(workspace)["tokens"]["limit"] == 5_000
