"""Limits for each subject and member, through every client."""

import json
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from urllib.parse import quote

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


def test_members_are_listed_with_the_overrides_that_one_call_has_set(
    client: Driver, cluster: Cluster, workspace: str
) -> None:
    limit_each(client, workspace)
    cluster.post("/v1/admin/split", workspace=workspace, ways=3)
    keys = [{"subject": ANN, "member": f"k{i}", "name": "requests", "limit": i} for i in range(150)]
    users = [{"subject": f"u{i}", "name": "tokens", "limit": i} for i in range(140)]
    own = {"subject": ANN, "name": "tokens", "limit": 7}
    made = client("override_limits", workspace, overrides=[*keys, *users, own])
    assert [each["status"] for each in made["answers"]] == ["ok"] * 291
    assert client("subject_usage", workspace, subject="u139")["usage"][0]["limit"] == 139

    changes = [keys[0] | {"limit": None}, keys[1] | {"name": "typo"}]
    made = client("override_limits", workspace, overrides=changes)
    assert [each["status"] for each in made["answers"]] == ["ok", "not_found"]
    for bad in (keys[2], keys[3] | {"limit": -1}):
        refused = client("override_limits", workspace, overrides=[keys[2] | {"limit": 99}, bad])
        assert refused["status"] == "invalid"

    assert client("charge", workspace, subject=ANN, member=ANN, amounts={"requests": 2})["allowed"]
    first = client("members", workspace, subject=ANN, page_size=100)
    last = client("members", workspace, subject=ANN, page_size=100, cursor=first["next_cursor"])
    assert (first["subject_overrides"], last["next_cursor"]) == ({"tokens": 7}, None)
    listed = [
        (each["member"], each["usage"][0]["used"], each["overrides"])
        for each in first["members"] + last["members"]
    ]
    expected = [(f"k{i}", 0, {"requests": i}) for i in range(1, 150)] + [(ANN, 2, {})]
    assert sorted(listed) == sorted(expected)


def test_many_overrides_that_come_late_undo_no_later_one(cluster: Cluster, workspace: str) -> None:
    path = f"/v1/workspaces/{quote(workspace, safe='')}"
    each = {"limit": 3, "period": "lifetime", "per": "subject"}
    assert cluster.ask("PUT", f"{path}/limits/each", each | {"meter": "m"})["status"] == "ok"
    body = {"overrides": [{"subject": name, "name": "each", "limit": 5} for name in ("a", "b")]}

    def send(ticket: str) -> Any:
        headers = {"Tallyhall-Ticket": ticket}
        return cluster.http.post(f"{path}/overrides", json=body, headers=headers).json()

    ticket = send("none")["ticket"]
    assert cluster.ask("PUT", f"{path}/subjects/b/limits/each", {"limit": 9})["status"] == "ok"
    assert send(ticket[19:])["status"] == "invalid"
    assert send(ticket)["status"] in ("unknown", "busy")
    assert cluster.ask("GET", f"{path}/subjects/b/usage")["usage"][0]["limit"] == 9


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
