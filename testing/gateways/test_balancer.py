"""Real nginx with deploy/nginx.conf, in front of nodes that die before they answer."""

from __future__ import annotations

import re
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import yaml

from rig import PROXY_PORT, ROOT, Cluster, running, send, until
from test_proxies import command_for, serving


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
        settings = (ROOT / "deploy/nginx.conf").read_text()
        for old, new in {
            r"10.0.0.\d:7400": f"127.0.0.1:{node.server_port}",
            "listen 443": f"listen 127.0.0.1:{PROXY_PORT}",
            "proxy.pem.key": "node/node-key.pem",
            "proxy.pem": "node/node.pem",
            "/etc/tallyhall": str(cluster.ca.parent),
        }.items():
            settings = re.sub(old, new, settings)
        (tmp_path / "nginx.conf").write_text(settings)
        with running(*command_for(tmp_path / "nginx.conf")):
            until(lambda: tries_of("GET", "/v1/plans") > 1)
            assert [change for change in changes if tries_of(*change) != 1] == []
