"""Sliding and concurrent limits, through every client."""

from pathlib import Path

from cluster import Cluster, eventually
from conftest import Driver


def test_a_sliding_limit_shows_its_window(client: Driver, workspace: str) -> None:
    terms = {"period": "hour", "every": 5, "sliding": True}
    assert client("put_limit", workspace, name="calls", limit=3, **terms)["status"] == "ok"
    for status in ("allowed", "denied"):
        assert client("charge", workspace, amounts={"calls": 2})["status"] == status
    row = client("usage", workspace)["usage"][0]
    assert (row["name"], row["in_window"], row["used"]) == ("calls", 2, 0)


def test_a_scope_takes_a_place_while_it_runs(
    client: Driver, cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    client("put_limit", workspace, name="streams", limit=1, period="concurrent")
    assert client("charge", workspace, amounts={"streams": 1})["status"] == "invalid"
    scope = {"key": "job", "amounts": {"streams": 1, "tokens": 3}, "gate": str(tmp_path)}
    client.send("scope", workspace, steps=["wait", "use"], ttl_ms=60_000, **scope)
    eventually((tmp_path / "reached").exists)
    other = {"workspace": workspace, "amounts": {"streams": 1}}
    during = cluster.ask("POST", "/v1/reserve", other | {"key": "during"})
    (tmp_path / "open").touch()
    client.receive()
    assert during["status"] == "denied"
    assert cluster.ask("POST", "/v1/reserve", other | {"key": "after"})["status"] == "allowed"
    used = {row["name"]: row["used"] for row in client("usage", workspace)["usage"]}
    assert (used["streams"], used["tokens"]) == (0, 1)
