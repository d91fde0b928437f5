"""Real nginx with deploy/nginx.conf, in front of nodes that die or are not serving."""

from __future__ import annotations

import json
import re
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import yaml

from rig import PORT, PROXY_PORT, ROOT, Cluster, running, send, until
from test_proxies import command_for, serving


@contextmanager
def balancer(cluster: Cluster, folder: Path, ports: list[int]) -> Iterator[None]:
    settings = (ROOT / "deploy/nginx.conf").read_text()
    for old, new in {
        **{f"10.0.0.{node + 1}:7400": f"127.0.0.1:{port}" for node, port in enumerate(ports)},
        "listen 443": f"listen 127.0.0.1:{PROXY_PORT}",
        "proxy.pem.key": "node/node-key.pem",
        "proxy.pem": "node/node.pem",
        "/etc/tallyhall": str(cluster.ca.parent),
    }.items():
        settings = settings.replace(old, new)
    (folder / "nginx.conf").write_text(settings)
    with running(*command_for(folder / "nginx.conf")):
        yield


def test_nginx_resends_only_reads(cluster: Cluster, tmp_path: Path) -> None:
    taken = []

    class Dying(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            taken.append((self.command, self.path))

        do_HEAD = do_POST = do_PUT = do_DELETE = do_GET

    def tries_of(method: str, path: str) -> int:
        taken.clear()
        connection = HTTPSConnection("127.0.0.1", PROXY_PORT, context=cluster.tls, timeout=60)
        assert send(connection, method, path, []).code == 502
        return taken.count((method, path))

    paths = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())["paths"]
    changes = [("GET", "/v1/gate"), ("HEAD", "/v1/gate?deny=403")] + [
        (method.upper(), re.sub(r"{\w+}", "org%2Facme", path))
        for path, methods in paths.items()
        for method in methods.keys() & {"put", "delete", "post"}
    ]
    with serving(Dying) as node:
        node.socket = cluster.as_a_node().wrap_socket(node.socket, server_side=True)
        with balancer(cluster, tmp_path, [node.server_port] * 3):
            until(lambda: tries_of("GET", "/v1/plans") > 1)
            assert [change for change in changes if tries_of(*change) != 1] == []


def test_nginx_passes_over_a_node_in_an_outage_of_its_own(
    cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    def call(method: str, path: str, **fields: object) -> str:
        connection = HTTPSConnection("127.0.0.1", PROXY_PORT, context=cluster.tls, timeout=60)
        shown = [("Authorization", f"Bearer {cluster.token}")]
        answer = send(connection, method, path, shown, json.dumps(fields).encode()).json()
        return str(answer.get("message", answer["status"]))

    def check() -> str:
        return call("POST", "/v1/check", workspace=workspace, subject="a", amounts={"requests": 1})

    cluster.call("POST", "/v1/testing/partition", **{"from": "servers", "for_ms": 600_000})
    try:
        until(cluster.doubts_tokens)
        with balancer(cluster, tmp_path, [PORT, PORT + 1, PORT + 2]):
            until(check)
            answers = [check() for _ in range(9)] + [call("PUT", "/v1/plans/p") for _ in range(9)]
            assert [answer for answer in answers if "out of date" in answer] == []
        with balancer(cluster, tmp_path, [PORT] * 3):
            until(lambda: "out of date" in check())
    finally:
        cluster.call("POST", "/v1/testing/partition", **{"from": "servers", "for_ms": 1})
    cluster.await_ready()
