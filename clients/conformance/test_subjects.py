"""Limits for each subject and member, through every client."""

import json
from datetime import UTC, datetime
from pathlib import Path

from cluster import Cluster, eventually
from conftest import Driver

ANN = "../ann & co/-"


def limit_each(client: Driver, workspace: str) -> None:
    for name, per in (("tokens", "subject"), ("requests", "member")):
        fields = {"name": name, "limit": 3, "period": "lifetime", "per": per, "replace": True}
        assert client("put_limit", workspace, **fields)["status"] == "ok"


def used_by(client: Driver, workspace: str, **party: str) -> list[int]:
    return [row["used"] for row in client("subject_usage", workspace, **party)["usage"]]


def test_each_subject_and_member_has_its_own_counter(client: Driver, workspace: str) -> None:
    limit_each(client, workspace)
    three = {"amounts": {"tokens": 3, "requests": 3}, "member": "phone"}
    first = client("charge", workspace, subject=ANN, include_usage=True, **three)
    assert first["key"].startswith(f"~for-k7q2xw9z/{ANN}/")
    assert [row["used"] for row in first["usage"]] == [3, 3]
    assert client("charge", workspace, subject="bob", key="k", **three)["allowed"]
    assert client("charge", workspace, subject=ANN, key="k", **three)["status"] == "mismatch"
    assert client("check", workspace, subject=ANN, amounts={"tokens": 1})["subject"] == ANN
    assert client("charge", workspace, amounts={"tokens": 1})["status"] == "invalid"

    for size, status in ((9, "allowed"), (None, "denied")):
        assert (
            client("override_limit", workspace, subject=ANN, name="tokens", limit=size)["status"]
            == "ok"
        )
        assert client("charge", workspace, subject=ANN, amounts={"tokens": 1})["status"] == status
    assert used_by(client, workspace, subject=ANN) == [4]
    assert used_by(client, workspace, subject=ANN, member="phone") == [3]
    listed = client("subjects", workspace)["subjects"]
    assert {each["subject"]: each["usage"][0]["used"] for each in listed} == {ANN: 4, "bob": 3}


def test_a_scope_that_loses_its_hold_records_the_work_for_its_subject(
    client: Driver, cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    limit_each(client, workspace)
    party = {"subject": ANN, "member": "phone"}
    scope = {"key": "job", "amounts": {"tokens": 3}, "gate": str(tmp_path), "logs": True}
    client.send("scope", workspace, steps=["wait", "use", "use"], ttl_ms=60_000, **scope, **party)
    eventually((tmp_path / "reached").exists)
    cluster.http.post("/v1/release", json={"workspace": workspace, "key": "job"}).raise_for_status()
    (tmp_path / "open").touch()
    lines = [json.loads(line) for line in client.receive()["log"]]
    assert [line["op"] for line in lines] == ["release", "record"]
    assert all(line.items() >= party.items() for line in lines)
    assert used_by(client, workspace, subject=ANN) == [2]


def test_a_restore_keeps_counters_overrides_and_keys(tmp_path: Path) -> None:
    cluster, ann = Cluster(tmp_path), "/v1/workspaces/w/subjects/ann"
    charge = {"workspace": "w", "subject": "ann", "amounts": {"tokens": 2}}
    try:
        each = {"limit": 3, "period": "lifetime", "per": "subject"}
        assert cluster.ask("PUT", "/v1/workspaces/w/limits/tokens", each)["status"] == "ok"
        assert cluster.ask("PUT", f"{ann}/limits/tokens", {"limit": 9})["status"] == "ok"
        cluster.ask("POST", "/v1/charge", charge | {"key": "saved"})
        cluster.post("/v1/admin/split", workspace="w", ways=4)
        cluster.command("backup", tmp_path / "backup")
        line = charge | {"key": "logged", "op": "charge", "time": datetime.now(UTC).isoformat()}
        (tmp_path / "work.jsonl").write_text(json.dumps(line))

        cluster.start_empty()
        cluster.command("restore", tmp_path / "backup", "--work", tmp_path / "work.jsonl")
        for key in ("saved", "logged"):
            assert cluster.ask("POST", "/v1/charge", charge | {"key": key})["replayed"]
            other = cluster.ask("POST", "/v1/charge", charge | {"key": key, "subject": "bob"})
            assert other["status"] == "mismatch"
        [row] = cluster.ask("GET", f"{ann}/usage")["usage"]
        assert (row["limit"], row["used"]) == (9, 4)
    finally:
        cluster.stop()
