"""`GET /v1/gate`, called directly."""

from __future__ import annotations

import re
from pathlib import Path

import pytest

from rig import Cluster, Headers, Response, send, until

ANN = [("Tallyhall-Subject", "ann"), ("Tallyhall-Meter", "requests")]


def gate(cluster: Cluster, workspace: str, headers: Headers, query: str = "") -> Response:
    own = [("Authorization", f"Bearer {cluster.token}"), ("Tallyhall-Workspace", workspace)]
    return send(cluster.connect(), "GET", "/v1/gate" + query, [*own, *headers])


def test_each_call_is_a_new_charge_whatever_ids_it_repeats(
    cluster: Cluster, workspace: str
) -> None:
    headers = [*ANN, ("X-Request-Id", "same"), ("Idempotency-Key", "same")]
    denials = cluster.metric('gateway_calls_total{protocol="http",status="denied"}')
    answers = [gate(cluster, workspace, headers) for _ in range(4)]

    assert [answer.code for answer in answers] == [200, 200, 200, 429]
    assert answers[3].json()["limit"] == "each"
    assert int(answers[3].headers["Retry-After"]) > 0
    assert gate(cluster, workspace, headers, "?deny=403").code == 403
    assert cluster.usage(workspace)["requests"]["used"] == 3
    assert cluster.metric('gateway_calls_total{protocol="http",status="denied"}') == denials + 2
    key = answers[0].headers["Tallyhall-Key"]
    assert (
        cluster.call("POST", "/v1/lookup", workspace=workspace, key=key).json()["subject"] == "ann"
    )


def test_a_proxys_own_id_is_charged_once(cluster: Cluster, workspace: str) -> None:
    headers = [
        ("Tallyhall-Subject", '"zoë"'.encode()),
        ANN[1],
        ("Tallyhall-Amount", "2"),
        ("Id", "r1"),
    ]
    answers = [gate(cluster, workspace, headers, "?key_header=id") for _ in range(2)]

    assert [answer.code for answer in answers] == [200, 200]
    assert cluster.usage(f"{workspace}/subjects/%22zo%C3%AB%22")["each"]["in_window"] == 2


def test_only_its_secret_withdraws_a_charge(cluster: Cluster, workspace: str) -> None:
    def call(secret: str, more: str = "") -> Response:
        return gate(cluster, workspace, [*ANN, ("Id", secret)], "?secret_header=Id" + more)

    def withdraw(secret: str) -> None:
        until(lambda: call(secret, "&unserved=true").code == 202)
        until(lambda: cluster.metric("gateway_follow_ups") == 0)

    [key] = {call("s1").headers["Tallyhall-Key"] for _ in range(2)}
    withdraw(key)
    withdraw(key.split("/")[-1])
    assert cluster.bill(workspace) == 1
    withdraw("s1")
    withdraw("late")
    assert call("late").code >= 400
    assert cluster.bill(workspace) == 0


def test_a_withdrawal_is_made_by_its_202_whatever_amount_it_repeats(
    cluster: Cluster, workspace: str
) -> None:
    for amount, code in ("2", 200), ("9", 429):
        secret = [*ANN, ("Id", amount)]
        charge = [*secret, ("Tallyhall-Amount", amount)]
        assert gate(cluster, workspace, charge, "?secret_header=Id").code == code
        path = "?secret_header=Id&unserved=true"
        until(lambda: gate(cluster, workspace, secret, path).code == 202)  # noqa: B023
        assert cluster.bill(workspace) == 0


def test_withdrawals_outlast_an_outage_with_tokens_in_doubt_and_a_restart(
    cluster: Cluster, workspace: str
) -> None:
    def call(secret: str, more: str = "") -> int:
        return gate(cluster, workspace, [*ANN, ("Id", secret)], "?secret_header=Id" + more).code

    assert [call(secret) for secret in ("early", "in doubt", "served")] == [200] * 3
    with cluster.paused(1, 2):
        assert call("early", "&unserved=true") == 500
        until(cluster.doubts_tokens)
        assert call("in doubt", "&unserved=true") == 500
        wrong = [("Authorization", "Bearer wrong"), ("Tallyhall-Workspace", workspace), *ANN]
        path = "/v1/gate?secret_header=Id&unserved=true"
        assert send(cluster.connect(), "GET", path, [*wrong, ("Id", "served")]).code == 503
        with cluster.stopping():
            pass

    until(lambda: cluster.metric("gateway_follow_ups") == 0)
    assert cluster.bill(workspace) == 1
    assert "calls wait in follow-ups/" in Path(cluster.nodes[0]["log"]).read_text()


def test_it_says_what_is_left_of_the_tightest_limit(cluster: Cluster, workspace: str) -> None:
    gate(cluster, workspace, ANN)
    nothing = [*ANN, ("Tallyhall-Amount", "0")]
    until(
        lambda: re.fullmatch(
            r'"each";r=2;t=8\d{4}', gate(cluster, workspace, nothing).headers.get("RateLimit", "")
        )
    )


def test_bad_input_names_its_cause_and_charges_nothing(cluster: Cluster, workspace: str) -> None:
    cases: list[tuple[Headers, str, str]] = [
        (ANN[:1], "", "Tallyhall-Meter"),
        (ANN[1:], "", "subject"),
        ([*ANN, ("Tallyhall-Subject", "bob")], "", "only once"),
        ([*ANN, ("Tallyhall-Amont", "5")], "", "Tallyhall-Amont"),
        ([*ANN, ("Tallyhall-Amount", "-1")], "", "Tallyhall-Amount"),
        ([*ANN, ("Tallyhall-Amount", "1.5")], "", "Tallyhall-Amount"),
        ([*ANN, ("Tallyhall-Amount", "")], "", "Tallyhall-Amount"),
        ([*ANN, ("Tallyhall-Member", b"\xff")], "", "UTF-8"),
        ([*ANN, ("Tallyhall-Member", "m" * 256)], "", "Tallyhall-Member"),
        ([*ANN, ("Tallyhall-Amount", "+2")], "", "Tallyhall-Amount"),
        (ANN, "?quoted=subject", "double quotes"),
        (ANN, "?quoted=meter", "quoted"),
        (ANN, "?deny=200", "deny"),
        (ANN, "?key_header=X-Id", "X-Id"),
        (ANN, "?key_header=", "key_header"),
        ([*ANN, ("Id", "1")], "?key_header=Id&secret_header=Id", "not both"),
        ([*ANN, ("Id", "1")], "?key_header=Id&unserved=true", "secret_header"),
    ]
    for headers, query, cause in cases:
        answer = gate(cluster, workspace, headers, query)
        assert answer.code == 400
        assert cause in answer.json()["message"]
    assert gate(cluster, workspace, [("Tallyhall-Meter", "other")]).json()["status"] == "no_limit"
    assert cluster.usage(workspace)["requests"]["used"] == 0


@pytest.mark.parametrize(
    ("name", "terms"),
    [("reader", {"scopes": ["read"]}), ("other", {"scopes": ["decide"], "workspace": "other"})],
)
def test_it_needs_a_token_that_may_decide_there(
    cluster: Cluster, workspace: str, name: str, terms: dict[str, object]
) -> None:
    headers = [("Tallyhall-Workspace", workspace), *ANN]
    assert send(cluster.connect(), "GET", "/v1/gate", headers).code == 401
    headers.append(("Authorization", f"Bearer {cluster.new_token(name, **terms)}"))
    assert send(cluster.connect(), "GET", "/v1/gate", headers).code == 403
