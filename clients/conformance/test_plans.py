"""Plans and a customer's life, through every client."""

import pytest
from cluster import eventually
from conftest import Driver


def test_a_customers_life(client: Driver, workspace: str) -> None:
    """The plan is named as the workspace is."""

    def status(call: str, **fields: object) -> object:
        return client(call, workspace, **fields)["status"]

    def check(tokens: int) -> object:
        return status("check", amounts={"tokens": tokens})

    assert status("put_workspace", plan=workspace) == "not_found"
    assert status("put_plan", limits={"tokens": {"limit": 5, "period": "lifetime"}}) == "ok"
    assert status("put_workspace", plan=workspace) == "ok"
    assert status("put_plan", limits={"tokens": {"limit": 9, "period": "lifetime"}}) == "ok"
    assert (check(5), check(9)) == ("allowed", "denied")
    assert {status(call) for call in ("apply_plan", "plan", "plans", "workspace")} == {"ok"}
    eventually(lambda: check(9) == "allowed")

    assert status("put_workspace", suspended=True) == "ok"
    assert status("charge", amounts={"tokens": 1}) == "denied"

    assert (status("delete_workspace"), status("workspace")) == ("ok", "not_found")
    assert (status("delete_plan"), status("plan")) == ("ok", "not_found")


@pytest.mark.parametrize("key", ["pay/ment ü", ".", "..", "../a+b &ü"])
def test_a_grant_is_listed_and_taken_back(client: Driver, workspace: str, key: str) -> None:
    grant = {"name": "tokens", "key": key}
    assert client("grant", workspace, **grant, amount=50, expires_at="never")["status"] == "granted"
    assert client("grants", workspace, name="tokens")["status"] == "ok"
    assert client("check", workspace, amounts={"tokens": 150})["status"] == "allowed"
    assert client("take_back", workspace, **grant)["status"] == "taken_back"
    assert client("check", workspace, amounts={"tokens": 101})["status"] == "denied"


def test_a_put_keeps_what_it_leaves_out(client: Driver, workspace: str) -> None:
    def put(**options: object) -> tuple[object, object]:
        answer = client("put_limit", workspace, name="saved", limit=5, period="month", **options)
        (limit,) = answer.get("limits") or [answer]
        return limit.get("rollover") or 0, limit.get("alert_at") or []

    put(rollover=9, alert_at=[80])
    assert put() == (9, [80])
    assert put(rollover=0) == (0, [80])
    assert put(alert_at=[]) == (0, [])


def test_rollover_reaches_the_server(client: Driver, workspace: str) -> None:
    def put(period: str) -> object:
        limit = {"name": "saved", "limit": 5, "period": period, "rollover": 9}
        return client("put_limit", workspace, **limit)["status"]

    assert (put("lifetime"), put("month")) == ("invalid", "ok")
