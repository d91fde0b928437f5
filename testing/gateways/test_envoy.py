"""The rate-limit service, called by gRPC's own client from Envoy's published definitions."""

from __future__ import annotations

import os
import subprocess
import sys
import time
import zipfile
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from queue import Queue
from typing import Any

import grpc
import pytest
import yaml
from google.protobuf import descriptor_pb2, descriptor_pool, json_format, message_factory

from rig import GRPC_PORT, ROOT, Cluster, until
from test_access_log import Site, bill_after_refunds

METHOD = "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"
DEFINITIONS = [
    "service/ratelimit/v3/rls",
    "config/bootstrap/v3/bootstrap",
    "extensions/access_loggers/file/v3/file",
    "extensions/filters/network/http_connection_manager/v3/http_connection_manager",
    "extensions/filters/http/header_mutation/v3/header_mutation",
    "extensions/filters/http/jwt_authn/v3/config",
    "extensions/filters/http/ratelimit/v3/rate_limit",
    "extensions/filters/http/router/v3/router",
    "extensions/transport_sockets/tls/v3/tls",
    "extensions/upstreams/http/v3/http_protocol_options",
]


@pytest.fixture(scope="session")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("definitions")
    with zipfile.ZipFile(os.environ["ENVOY_API"]) as jar:
        jar.extractall(folder, [name for name in jar.namelist() if name.endswith(".proto")])
    protoc = [sys.executable, "-m", "grpc_tools.protoc", "-I.", "--include_imports", "-oall"]
    subprocess.run(
        [*protoc, *(f"envoy/{name}.proto" for name in DEFINITIONS)], cwd=folder, check=True
    )
    made = descriptor_pool.DescriptorPool()
    for file in descriptor_pb2.FileDescriptorSet.FromString((folder / "all").read_bytes()).file:
        made.Add(file)
    return made


def new(pool: Any, name: str) -> Any:
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(f"envoy.{name}"))()


def descriptor(hits: int | None = None, **entries: str) -> dict[str, Any]:
    return {"hits_addend": hits, "entries": [{"key": k, "value": v} for k, v in entries.items()]}


def connect(cluster: Cluster) -> grpc.Channel:
    return grpc.secure_channel(
        f"127.0.0.1:{GRPC_PORT}",
        grpc.ssl_channel_credentials(cluster.ca.read_bytes()),
        [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)],
    )


class Envoy:
    def __init__(self, pool: Any, channel: grpc.Channel, token: str) -> None:
        self.pool = pool
        self.channel = channel
        self.token = token

    def encode(self, *descriptors: dict[str, Any], hits: int = 0) -> bytes:
        request = new(self.pool, "service.ratelimit.v3.RateLimitRequest")
        fields = {"domain": "tallyhall", "descriptors": list(descriptors), "hits_addend": hits}
        return bytes(json_format.ParseDict(fields, request).SerializeToString())

    def send(self, request: bytes, timeout: float = 60) -> Any:
        """An error comes back as its code and its message."""
        headers = [("authorization", f"Bearer {self.token}")] if self.token else []
        response = new(self.pool, "service.ratelimit.v3.RateLimitResponse")
        try:
            response.ParseFromString(self.channel.unary_unary(METHOD)(request, timeout, headers))
        except grpc.RpcError as error:
            return {"overallCode": error.code().name, "message": error.details()}
        return json_format.MessageToDict(response)

    def ask(self, *descriptors: dict[str, Any], hits: int = 0) -> Any:
        return self.send(self.encode(*descriptors, hits=hits))


@pytest.fixture
def envoy(pool: Any, cluster: Cluster) -> Iterator[Envoy]:
    with connect(cluster) as channel:
        yield Envoy(pool, channel, cluster.token)


def test_the_shipped_settings_fit_envoys_definitions(pool: Any) -> None:
    settings = yaml.safe_load((ROOT / "deploy/gateways/envoy.yaml").read_text())
    parsed = json_format.ParseDict(
        settings, new(pool, "config.bootstrap.v3.Bootstrap"), descriptor_pool=pool
    )
    assert '"failureModeDeny": true' in json_format.MessageToJson(parsed, descriptor_pool=pool)


def test_all_descriptors_are_one_charge(cluster: Cluster, workspace: str, envoy: Envoy) -> None:
    cluster.limit(workspace, "tokens", 2**32)
    call = [
        descriptor(1, meter="requests"),
        descriptor(workspace=workspace, subject="zoë"),
        descriptor(workspace=workspace, meter="tokens"),
    ]
    allowed, denied = (envoy.ask(*call, hits=2**32 - 1) for _ in range(2))

    assert allowed["statuses"] == [{"code": "OK"}] * 3
    assert denied["overallCode"] == "OVER_LIMIT"
    assert envoy.ask(*call)["overallCode"] == "OK"
    assert {name: row["used"] for name, row in cluster.usage(workspace).items()} == {
        "requests": 2,
        "tokens": 2**32,
    }
    key = allowed["requestHeadersToAdd"][0]["value"]
    assert (
        cluster.call("POST", "/v1/lookup", workspace=workspace, key=key).json()["subject"] == "zoë"
    )


def test_finished_work_is_refused_logged_and_counted(
    cluster: Cluster, workspace: str, envoy: Envoy
) -> None:
    ann = descriptor(workspace=workspace, subject="ann", meter="requests")
    refused = cluster.metric("gateway_refused_records_total")
    for record in ([ann, descriptor(5, op="record")], [descriptor(op="record")]):
        answer = envoy.ask(*record)
        assert answer["overallCode"] == "INVALID_ARGUMENT"
        assert "tallyhall bill-log" in answer["message"]

    assert cluster.bill(workspace) == 0
    assert cluster.metric("gateway_refused_records_total") == refused + 2
    until(lambda: "Refused a record" in Path(cluster.nodes[0]["log"]).read_text())


def test_a_request_is_charged_once_under_its_id(
    cluster: Cluster, workspace: str, envoy: Envoy
) -> None:
    ann = descriptor(3, workspace=workspace, subject="ann", meter="requests", op="charge")
    for _ in range(2):
        assert envoy.ask(ann, descriptor(key="r1"))["overallCode"] == "OK"
    assert cluster.bill(workspace) == 3
    assert "retry-after" in [header["key"] for header in envoy.ask(ann)["responseHeadersToAdd"]]


def test_an_attempt_has_the_key_that_the_log_withdraws(
    cluster: Cluster, workspace: str, envoy: Envoy, tmp_path: Path
) -> None:
    ann = descriptor(workspace=workspace, subject="ann", meter="requests")
    for attempt in ("heard", "lost"):
        assert envoy.ask(ann, descriptor(attempt=attempt))["overallCode"] == "OK"
    site = Site(cluster, tmp_path, workspace)
    site.append(subject="ann", withdraw="lost")
    assert bill_after_refunds(site) == 1


def test_the_ratelimit_header_names_the_last_reset_and_always_parses(
    cluster: Cluster, envoy: Envoy
) -> None:
    cluster.limit("tied", "a", 0, meter="requests", period="hour")
    cluster.limit("tied", "b", 0, meter="requests")
    cluster.limit("tied", "tokens", 2**53 - 1)
    call = [descriptor(workspace="tied", meter="requests"), descriptor(meter="tokens")]
    header = {"key": "ratelimit", "value": '"b";r=0, "tokens";r=999999999999999'}
    until(lambda: header in envoy.ask(*call)["responseHeadersToAdd"])


def test_bad_input_names_its_cause_and_charges_nothing(
    cluster: Cluster, workspace: str, envoy: Envoy
) -> None:
    ann = descriptor(workspace=workspace, subject="ann")
    one = descriptor(meter="requests")
    for descriptors, cause in [
        ([], "workspace"),
        ([one], "workspace"),
        ([ann], "meter"),
        ([ann, one, one], "only once"),
        ([ann, one, descriptor(subject="bob")], "subject"),
        ([ann, one, descriptor(key="")], "key"),
        ([ann, one, descriptor(key="a", attempt="a")], "not both"),
        ([ann, one, descriptor(op="refund")], "op"),
        ([ann, one, descriptor(generic_key="x")], "generic_key"),
        ([ann, descriptor(2**64 - 1, meter="requests")], "hits_addend"),
        ([ann, {**one, "limit": {"requests_per_unit": 9}}], "only entries"),
    ]:
        answer = envoy.ask(*descriptors)
        assert answer["overallCode"] == "INVALID_ARGUMENT"
        assert cause in answer["message"]
    assert envoy.ask(ann, descriptor(meter="other"))["overallCode"] == "NOT_FOUND"
    assert envoy.send(b"\xff\xff")["overallCode"] != "OK"
    assert envoy.ask(*[ann] * 500, one)["overallCode"] == "RESOURCE_EXHAUSTED"
    assert cluster.usage(workspace)["requests"]["used"] == 0
    until(lambda: cluster.metric("caller_memory_bytes") < 16_000)


def test_it_needs_a_token_that_may_decide(cluster: Cluster, workspace: str, envoy: Envoy) -> None:
    ann = descriptor(workspace=workspace, subject="ann", meter="requests")
    for token, code in [
        ("", "UNAUTHENTICATED"),
        ("wrong", "UNAUTHENTICATED"),
        (cluster.new_token("envoy-reader", scopes=["read"]), "PERMISSION_DENIED"),
    ]:
        envoy.token = token
        assert envoy.ask(ann)["overallCode"] == code
    assert cluster.usage(workspace)["requests"]["used"] == 0


def test_connections_are_bounded(pool: Any, cluster: Cluster) -> None:
    until(lambda: cluster.metric("grpc_connections") == 0)
    with ExitStack() as stack:
        codes = [
            Envoy(pool, stack.enter_context(connect(cluster)), "").ask()["overallCode"]
            for _ in range(41)
        ]
    assert codes == ["UNAUTHENTICATED"] * 40 + ["UNAVAILABLE"]
    until(lambda: cluster.metric("grpc_connections") == 0)


def test_a_charge_that_comes_through_after_a_short_outage_is_refunded(
    cluster: Cluster, envoy: Envoy
) -> None:
    cluster.limit("slow", "requests", 100)
    request = envoy.encode(descriptor(workspace="slow", meter="requests"))
    refunds = cluster.metric("gateway_refunds_total")

    def gives_up_on_a_charge() -> bool:
        assert envoy.send(request, 0.2)["overallCode"] != "OK"
        return cluster.metric("gateway_refunds_total") > refunds

    cluster.slow_disks(400)
    until(gives_up_on_a_charge)
    cluster.slow_disks(0)
    until(lambda: (row := cluster.usage("slow")["requests"])["used"] == row["refunded"] > 0)


def test_before_its_own_outage_a_node_serves_while_proxies_notice(
    cluster: Cluster, workspace: str, envoy: Envoy
) -> None:
    nothing = descriptor(0, workspace=workspace, subject="ann", meter="requests")
    assert envoy.ask(nothing)["overallCode"] != "UNAVAILABLE"
    began = time.monotonic()
    with cluster.stopping():
        until(lambda: envoy.ask(nothing)["overallCode"] == "UNAVAILABLE")
        served_seconds = time.monotonic() - began
    cluster.await_ready()
    # A slow machine only makes it longer.
    assert served_seconds >= 3


def test_a_call_without_a_message_loses_its_connection(cluster: Cluster, envoy: Envoy) -> None:
    messages: Queue[bytes | None] = Queue()
    call = envoy.channel.stream_unary(METHOD).future(iter(messages.get, None), 120)
    assert call.exception().code().name == "UNAVAILABLE"
    messages.put(None)


def test_in_an_outage_a_node_sends_its_callers_elsewhere(cluster: Cluster, envoy: Envoy) -> None:
    def is_told_to_close() -> bool:
        kept.request("GET", "/health/live")
        response = kept.getresponse()
        response.read()
        return response.will_close

    envoy.ask()
    states: list[grpc.ChannelConnectivity] = []
    envoy.channel.subscribe(states.append)
    with closing(cluster.connect()) as kept, cluster.paused(1, 2):
        until(is_told_to_close)
        # The calls keep it from being closed as idle.
        until(lambda: envoy.ask() and grpc.ChannelConnectivity.IDLE in states)
    envoy.channel.unsubscribe(states.append)
