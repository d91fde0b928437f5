"""Holds docs/openapi.yaml to the server. Its schemas are closed, so a new field fails here."""

import json
import re
from collections.abc import Iterator
from functools import partial
from typing import Any

import jsonschema
import pytest
import yaml
from cluster import ROOT, Cluster, eventually
from receiver import Receiver

SPEC = yaml.safe_load((ROOT / "docs" / "openapi.yaml").read_text())
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, methods in SPEC["paths"].items()
    for method, operation in methods.items()
}


def resolve(node: Any) -> Any:
    if "$ref" not in node:
        return node
    _, _, kind, name = node["$ref"].split("/")
    return SPEC["components"][kind][name]


def validate(value: object, holder: Any, kind: str = "application/json") -> None:
    schema = holder["content"][kind]["schema"] | {"components": SPEC["components"]}
    jsonschema.Draft202012Validator(schema).validate(value)


class Tour:
    """Makes calls, and checks each request and answer against the file."""

    def __init__(self, cluster: Cluster, workspace: str) -> None:
        self.cluster = cluster
        self.workspace = workspace
        self.visited: set[str] = set()

    def call(self, name: str, status: str, body: Any = None, **query: Any) -> Any:
        method, path, operation = OPERATIONS[name]
        assert query.keys() <= {resolve(each)["name"] for each in operation.get("parameters", [])}
        if body is not None:
            validate(body, operation["requestBody"])
        url = path.format(workspace=self.workspace, name="daily", subject="s", member="m", key="g")
        headers = {key: query.pop(key) for key in list(query) if key.startswith("Tallyhall-")}
        response = self.cluster.http.request(method, url, json=body, params=query, headers=headers)
        responses = operation["responses"]
        if response.status_code == 428:
            validate(response.json(), resolve(responses["4XX"]))
            ticket = {"Tallyhall-Ticket": response.json()["ticket"]}
            response = self.cluster.http.request(method, url, json=body, headers=ticket)
        code = str(response.status_code)
        assert response.json()["status"] == status, response.text
        validate(response.json(), resolve(responses.get(code) or responses[f"{code[0]}XX"]))
        self.visited.add(name)
        return response.json()

    def decide(self, name: str, status: str, **fields: Any) -> None:
        self.call(name, status, {"workspace": self.workspace, "include_usage": True} | fields)


def test_every_operation_answers_as_described(cluster: Cluster, workspace: str) -> None:
    tour = Tour(cluster, workspace)
    visit_limits(tour)
    visit_decisions(tour)
    visit_subjects(tour)
    visit_rates(tour)
    visit_line_items(tour)
    visit_plans(tour)
    visit_admin(tour)
    visit_backup(tour)
    assert cluster.http.get("/metrics").headers["content-type"].startswith("text/plain")
    assert tour.visited | {"metrics"} == OPERATIONS.keys()


def visit_limits(tour: Tour) -> None:
    limit = {
        "limit": 50,
        "period": "day",
        "meter": "tokens",
        "time_zone": "Asia/Tokyo",
        "anchor": "2027-01-01T00:00:00Z",
    }
    tour.call("putLimit", "ok", limit)
    tour.call("putLimit", "conflict", limit | {"if_version": 999})
    tour.call("grant", "granted", {"key": "g", "amount": 1})
    assert tour.call("findGrants", "ok", key="g")["grants"]
    tour.call("grant", "granted", {"key": "credit", "amount": 1, "expires_at": "never"})
    assert len(tour.call("listGrants", "ok")["grants"]) == 2
    tour.call("takeBack", "taken_back")
    tour.call("listLimits", "ok")
    tour.call("readUsage", "ok")
    tour.call("readUsage", "invalid", at="yesterday")
    tour.call("listAllotments", "ok")
    tour.call("listWorkspaces", "ok", page_size=1)
    tour.call("deleteLimit", "ok", if_version=tour.call("getLimit", "ok")["version"])
    tour.call("getLimit", "not_found")


def visit_decisions(tour: Tour) -> None:
    one = {"tokens": 1}
    tour.decide("check", "allowed", amounts=one)
    for _ in range(2):
        tour.decide("charge", "allowed", key="a", amounts=one)
    tour.decide("charge", "mismatch", key="a", amounts={"tokens": 2})
    tour.decide("charge", "denied", key="b", amounts={"tokens": 999})
    gate = {"Tallyhall-Workspace": tour.workspace.encode(), "Tallyhall-Meter": b"tokens"}
    tour.call("gateAttempt", "ok")
    tour.call("gate", "allowed", **gate)
    tour.call("gate", "denied", deny=403, **gate | {"Tallyhall-Amount": b"999"})
    tour.decide("charge", "voided", key="c", amounts=one, finish_only=True)
    tour.decide("charge", "no_limit", key="d", amounts={"typo": 1})
    tour.decide("charge", "too_old", key="e", amounts=one, first_sent_at="2001-01-01T00:00:00Z")
    tour.decide("reserve", "allowed", key="h", amounts=one, ttl_ms=60_000, owner="me")
    tour.decide("extend", "extended", key="h", ttl_ms=90_000)
    assert tour.call("listHolds", "ok")["holds"]
    tour.decide("report", "reported", key="h", amounts=one, ttl_ms=1_000, hold={"tokens": 2})
    tour.decide("commit", "committed", key="h", amounts={"tokens": 999})
    tour.decide("report", "committed", key="h", amounts={"tokens": 1_000}, final=True)
    tour.decide("record", "mismatch", key="h", amounts=one)
    tour.decide("release", "conflict", key="h")
    tour.decide("release", "released", key="unseen")
    tour.decide("lookup", "found", key="h")
    tour.decide("refund", "refunded", key="h", amounts=one)
    tour.decide("refund", "conflict", key="unseen")
    items = [{"op": "lookup", "workspace": tour.workspace, "key": key} for key in "abcz"]
    answers = tour.call("batch", "ok", {"requests": items})["answers"]
    kind = "application/x-ndjson"
    stream = tour.cluster.http.post("/v1/batch", json={"requests": items}, headers={"Accept": kind})
    lines = [json.loads(line) for line in stream.text.splitlines()]
    for line in lines:
        validate(line, OPERATIONS["batch"][2]["responses"]["200"], kind)
    assert {line.pop("index"): line for line in lines} == dict(enumerate(answers))


def visit_rates(tour: Tour) -> None:
    tour.call("putLimit", "invalid", {"limit": 5, "period": "second"})
    tour.call("putLimit", "ok", {"limit": 5, "period": "hour", "every": 5, "sliding": True})
    tour.decide("charge", "allowed", key="fills", amounts={"daily": 5})
    assert tour.call("readUsage", "ok")["usage"][0]["in_window"] == 5
    check = {"workspace": tour.workspace, "amounts": {"daily": 1}}
    ask = partial(tour.cluster.http.post, "/v1/check", json=check)
    eventually(lambda: 4 * 3600 < int(ask().headers.get("Retry-After", 0)) < 5.5 * 3600)
    tour.call("putLimit", "ok", {"limit": 5, "period": "concurrent", "replace": True})
    tour.decide("charge", "invalid", key="no hold", amounts={"daily": 1})
    tour.call("deleteLimit", "ok")


def visit_subjects(tour: Tour) -> None:
    for level in ("Subject", "Member"):
        tour.call("putLimit", "ok", {"limit": 5, "period": "lifetime", "per": level.lower()})
        tour.call(f"put{level}Limit", "ok", {"limit": 9})
        asked = {"subject": "s", "member": "m", "amounts": {"daily": 9}}
        tour.decide("charge", "allowed", key=level, **asked)
        tour.decide("check", "denied", **asked)
        tour.decide("lookup", "found", key=level)
        assert tour.call(f"read{level}Usage", "ok")["usage"][0]["used"] == 9
        tour.call("listSubjects", "ok", page_size=1)
        assert len(tour.call("listMembers", "ok", page_size=1)["members"]) == (level == "Member")
        own = {"subject": "s", "name": "daily", "limit": 9}
        answers = tour.call("setOverrides", "ok", {"overrides": [own, own | {"member": "m"}]})
        assert {each["status"] for each in answers["answers"]} == {"ok", "invalid"}
        tour.call("setOverrides", "invalid", {"overrides": [own, own]})
        tour.call(f"delete{level}Limit", "ok")
        tour.call("deleteLimit", "ok")


def visit_line_items(tour: Tour) -> None:
    tour.call("readFeed", "ok", workspace=tour.workspace, part="1/1", page_size=10)
    tour.call("readFeed", "invalid", cursor="none")
    tour.call("readHistory", "ok", by="day", group="model")


def visit_plans(tour: Tour) -> None:
    tour.call("putPlan", "ok", {"limits": {"tokens": {"limit": 5, "period": "month"}}})
    for name in ("getPlan", "listPlans", "applyPlan"):
        tour.call(name, "ok")
    calendar = {"anchor": "2027-01-31T00:00:00Z", "time_zone": "Asia/Tokyo"}
    change = {"plan": "daily", "itemise": True, "suspended": True} | calendar
    tour.call("putWorkspace", "ok", change)
    assert tour.call("putWorkspace", "ok", change | {"from": "2999-01-01T00:00:00Z"})["pending"]
    tour.decide("charge", "denied", key="suspended", amounts={"tokens": 1})
    tour.decide("lookup", "found", key="suspended")
    tour.call("readManyUsages", "ok", {"workspaces": [tour.workspace, "never seen"]})
    tour.call("deleteWorkspace", "ok", purge=True)
    tour.call("getWorkspace", "ok", include_deleted=True)
    tour.call("deletePlan", "ok")


def visit_admin(tour: Tour) -> None:
    for name in ("live", "ready", "serving", "readStatus", "listNodes"):
        tour.call(name, "ok")
    tour.call("initCluster", "ok", {})
    tour.call("split", "ok", {"workspace": tour.workspace, "ways": 2, "pin": True})
    first = tour.call("listRanges", "ok", workspace=tour.workspace)["ranges"][0]["id"]
    tour.call("move", "not_found", {"range": first, "from": "node1", "to": "nobody"})
    tour.call("drain", "ok", {"node": "node1", "undo": True})
    tour.call("remove", "conflict", {"node": "node1"})
    tour.call("vouch", "ok", {"all": True, "accept_loss": True})
    tour.call("createToken", "ok", {"name": "daily", "scopes": ["read"], "workspace": "w"})
    tour.call("listTokens", "ok")
    tour.call("revokeToken", "ok")
    with Receiver() as receiver:
        secret = tour.call("putWebhook", "ok", {"url": receiver.url})["secret"]
        tour.call("backupWebhook", "ok", {"url": receiver.url, "secret": secret})
        tour.call("getWebhook", "ok")
        extras = {"soft": True, "alert_at": [120], "rollover": 9}
        tour.call("putLimit", "ok", {"limit": 5, "period": "year", **extras})
        tour.decide("record", "committed", key="alerts", amounts={"daily": 6})
        (post,) = receiver.wait_for(tour.workspace, 1)
        schema = {"$ref": "#/components/schemas/Alert"}
        validate(json.loads(post.body), {"content": {"application/json": {"schema": schema}}})
        tour.call("deleteWebhook", "ok")
    tour.call("getWebhook", "not_found")


def visit_backup(tour: Tour) -> None:
    replicas = tour.call("backupInventory", "ok", {})["replicas"]
    follower = next(each for each in replicas if not each["leads"])
    bounds = follower["bounds"]
    tour.call("backupBarrier", "moving", {"position": bounds["first"]})
    tour.call("backupHold", "moving", {"position": bounds["first"]})
    replica = {"range": follower["range"], "bounds": bounds, "index": 0, "since_ms": 0}
    tour.call("backupOpen", "ok", replica | {"export": 1, "salvage": False})
    assert tour.call("backupRead", "ok", {"export": 1, "page": 0})["image"]
    times = {"from_ms": 0, "send_from_ms": 0, "through_ms": 2**62}
    tour.call("backupScan", "ok", {"export": 1, "page": 1} | times)
    tour.call("backupClose", "ok", {"export": 1})
    tour.call("backupRestore", "invalid", {"command": ""})
    tour.call("backupLoaded", "ok", {"range": follower["range"], "bounds": bounds})
    tour.call("backupLoad", "invalid")
    tour.call("backupLayout", "ok", {})
    tour.call("backupCut", "moving", {"range": follower["range"], "points": []})
    tour.call("backupMove", "invalid", {"range": follower["range"], "from": "node1", "to": "node1"})
    tour.call("backupMark", "ok", {"restore": 1, "step": "CANCELLED"})
    tour.call("backupToken", "invalid", {"name": "daily", "stored": "1"})


@pytest.mark.parametrize(
    "name",
    [
        name
        for name, (_, _, op) in OPERATIONS.items()
        if "application/json" in op.get("requestBody", {}).get("content", {})
    ],
)
def test_the_server_knows_the_same_fields(cluster: Cluster, name: str) -> None:
    """It lists them when it refuses an unknown one."""
    method, path, operation = OPERATIONS[name]
    schema = resolve(operation["requestBody"]["content"]["application/json"]["schema"])
    refusal = cluster.http.request(
        method, path.format(workspace="w", name="n", subject="s", member="m"), json={"x": 1}
    ).json()
    assert (
        set(re.findall(r"\w+", refusal["message"].split("which takes")[1]))
        == schema["properties"].keys()
    )


def test_every_enum_is_of_text() -> None:
    """Generated Java clients do not compile otherwise."""
    assert not re.search(r'"enum": \[[^"]', json.dumps(SPEC))


def repeated_keys(node: yaml.Node) -> Iterator[str]:
    """PyYAML keeps the last of two equal keys, but generators of clients refuse the file."""
    if isinstance(node, yaml.SequenceNode):
        for item in node.value:
            yield from repeated_keys(item)
    elif isinstance(node, yaml.MappingNode):
        keys = [key.value for key, _ in node.value]
        for key, value in node.value:
            if keys.count(key.value) > 1:
                yield f"{key.value} on line {key.start_mark.line + 1}"
            yield from repeated_keys(value)


def test_no_key_is_repeated() -> None:
    assert not list(repeated_keys(yaml.compose((ROOT / "docs" / "openapi.yaml").read_text())))
