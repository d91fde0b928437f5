"""A cluster of three processes with TLS, tokens and gRPC ports."""

from __future__ import annotations

import json
import os
import re
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPMessage, HTTPSConnection
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PORT = int(os.environ.get("PORT", "7600"))
GRPC_PORT = PORT + 9
PROXY_PORT = PORT + 12

Headers = Sequence[tuple[str, str | bytes]]


@dataclass
class Response:
    code: int
    headers: HTTPMessage
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


def send(
    connection: HTTPConnection, method: str, path: str, headers: Headers, body: bytes = b""
) -> Response:
    try:
        connection.putrequest(method, path)
        for name, value in [*headers, ("Content-Length", str(len(body)))]:
            connection.putheader(name, value)
        connection.endheaders(body)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while True:
        with suppress(OSError):
            if condition():
                return
        assert time.monotonic() < deadline
        time.sleep(0.05)


def _state_of(pid: int) -> str:
    return subprocess.getoutput(f"ps -o stat= -p {pid}").strip()


def has_exited(pid: int) -> bool:
    state = _state_of(pid)
    # A zombie marked with "l" still has threads.
    return not state or (state.startswith("Z") and "l" not in state)


@contextmanager
def running(*command: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.ca = folder / "secrets/ca.pem"
        self.admin = (folder / "secrets/admin.token").read_text().strip()
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.pids = [node["pid"] for node in self.nodes]
        self.restarted = ExitStack()
        self.tls = ssl.create_default_context(cafile=self.ca)
        self.token = self.new_token("proxy", scopes=["decide"])

    def as_a_node(self) -> ssl.SSLContext:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.ca.parent / "node/node.pem", self.ca.parent / "node/node-key.pem")
        return tls

    def connect(self, node: int = 0) -> HTTPSConnection:
        return HTTPSConnection("127.0.0.1", PORT + node, context=self.tls, timeout=60)

    def call(self, method: str, path: str, node: int = 0, **fields: Any) -> Response:
        """As the admin, until it is decided."""
        headers = {"Authorization": f"Bearer {self.admin}"}
        body = json.dumps(fields).encode() if fields else b""
        for _ in range(100):
            response = send(self.connect(node), method, path, list(headers.items()), body)
            if response.code == 428:
                headers["Tallyhall-Ticket"] = response.json()["ticket"]
            elif response.code < 500:
                break
        assert response.code == 200, response.body
        return response

    def new_token(self, name: str, **terms: Any) -> str:
        token = str(self.call("POST", "/v1/admin/tokens", name=name, **terms).json()["token"])
        shown = [("Authorization", f"Bearer {token}")]
        until(
            lambda: all(
                send(self.connect(node), "GET", "/v1/gate", shown).code == 400 for node in range(3)
            )
        )
        return token

    def limit(self, workspace: str, name: str, size: int, **terms: Any) -> None:
        path = f"/v1/workspaces/{workspace}/limits/{name}"
        self.call("PUT", path, limit=size, **{"period": "lifetime", **terms})

    def usage(self, of: str) -> dict[str, Any]:
        rows = self.call("GET", f"/v1/workspaces/{of}/usage").json()["usage"]
        return {row["name"]: row for row in rows}

    def metric(self, name: str, node: int = 0) -> float:
        text = self.call("GET", "/metrics", node).body.decode()
        found = re.search(rf"^tallyhall_{re.escape(name)} (.*)$", text, re.MULTILINE)
        return float(found[1]) if found else 0

    def slow_disks(self, ms: int) -> None:
        for node in range(3):
            self.call("POST", "/v1/testing/slow", node, disk_ms=ms)

    @contextmanager
    def paused(self, *nodes: int) -> Iterator[None]:
        for node in nodes:
            os.kill(self.pids[node], signal.SIGSTOP)
        try:
            # A node goes on answering until its first thread has been given a core to stop on.
            until(lambda: all(_state_of(self.pids[node]).startswith("T") for node in nodes))
            yield
        finally:
            for node in nodes:
                os.kill(self.pids[node], signal.SIGCONT)
        self.await_ready()

    @contextmanager
    def stopping(self) -> Iterator[None]:
        """The first node gets SIGTERM. Afterwards it is started again."""
        log = Path(self.nodes[0]["log"])
        stops = log.read_text().count("Stopped")
        os.kill(self.pids[0], signal.SIGTERM)
        try:
            yield
        finally:
            until(lambda: log.read_text().count("Stopped") > stops)
            # It keeps its ports and its folder's lock until it has exited.
            until(lambda: has_exited(self.pids[0]))
            with log.open("a") as lines:
                node = subprocess.Popen(self.nodes[0]["command"], stdout=lines, stderr=lines)
            self.restarted.enter_context(node)
            self.restarted.callback(node.kill)
            self.pids[0] = node.pid

    def is_ready(self, node: int) -> bool:
        return send(self.connect(node), "GET", "/health/ready", []).code == 200

    def await_ready(self) -> None:
        until(lambda: all(map(self.is_ready, range(3))))

    def doubts_tokens(self) -> bool:
        shown = [("Authorization", f"Bearer {self.token}")]
        return b"out of date" in send(self.connect(), "GET", "/v1/gate", shown).body

    def bill(self, workspace: str, limit: str = "requests") -> int:
        row = self.usage(workspace)[limit]
        return int(row["used"] + row["overage"] - row["refunded"])
