"""Real nginx and Traefik, with the settings in deploy/gateways."""

from __future__ import annotations

import base64
import hashlib
import itertools
import json
import select
import socket
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from subprocess import Popen
from tempfile import TemporaryDirectory

import pytest

from rig import PORT, PROXY_PORT, ROOT, Cluster, Headers, Response, running, send, until

each_proxy = pytest.mark.parametrize("name", ["nginx.conf", "traefik.yaml"])


class Echo(BaseHTTPRequestHandler):
    # One write with a length, since Traefik can cut off a streamed answer to a POST.
    wbufsize = -1

    def do_GET(self) -> None:
        self.send_response(200 if self.path == "/health" else 404)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        keys = self.headers.get_all("Tallyhall-Key")
        answer = json.dumps({"body": body, "keys": keys, "all": str(self.headers)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)


class Busy(BaseHTTPRequestHandler):
    def do_HEAD(self) -> None:
        self.send_error(503)


@contextmanager
def serving(handler: type[BaseHTTPRequestHandler]) -> Iterator[ThreadingHTTPServer]:
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def command_for(settings: Path) -> list[str]:
    if settings.name == "traefik.yaml":
        static = settings.with_name("traefik-log.yaml")
        with static.open("a") as more:
            print(f"entryPoints: {{web: {{address: '127.0.0.1:{PROXY_PORT}'}}}}", file=more)
            print(f"providers: {{file: {{filename: '{settings}'}}}}", file=more)
            print("global: {checkNewVersion: false, sendAnonymousUsage: false}", file=more)
        return ["traefik", f"--configFile={static}"]
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {kind};" for kind in kinds)
    main = settings.with_name("main.conf")
    main.write_text(
        f"daemon off; pid pid; events {{}} http {{ access_log all; {paths} include {settings}; }}"
    )
    return ["/usr/sbin/nginx", "-e", "stderr", "-p", str(settings.parent), "-c", str(main)]


@contextmanager
def proxy(
    name: str, cluster: Cluster, workspace: str, edits: dict[str, str] | None = None
) -> Iterator[Popen[str]]:
    with TemporaryDirectory() as temporary, serving(Echo) as application:
        folder = Path(temporary)
        folder.chmod(0o755)
        digest = base64.b64encode(hashlib.sha1(b"secret").digest()).decode()
        users = ("ann", "bob", "ann ", "ann\t", '"ann"')
        (folder / "users").write_text("".join(f"{user}:{{SHA}}{digest}\n" for user in users))
        (folder / "users").chmod(0o644)
        (folder / "ca.pem").write_bytes(cluster.ca.read_bytes())
        edits = {
            "/etc/tallyhall": temporary,
            "/var/log/traefik": temporary,
            "acme": workspace,
            "YOUR_DECIDE_TOKEN": cluster.token,
            "0.0.0.0:8080": f"127.0.0.1:{PROXY_PORT}",
            "10.0.1.1:8000": f"127.0.0.1:{application.server_port}",
            "tallyhall.internal:7400": f"127.0.0.1:{PORT}",
            **{f"10.0.0.{node + 1}:7400": f"127.0.0.1:{PORT + node}" for node in range(3)},
            **(edits or {}),
        }
        for file in (name, "traefik-log.yaml"):
            settings = (ROOT / "deploy/gateways" / file).read_text()
            for old, new in edits.items():
                settings = settings.replace(old, new)
            (folder / file).write_text(settings)
        with running(*command_for(folder / name)) as process:
            until(lambda: ask("ann", password="wrong").code == 401)
            yield process


def ask(user: str, headers: Headers = (), password: str = "secret", path: str = "/a") -> Response:
    basic = base64.b64encode(f"{user}:{password}".encode()).decode()
    connection = HTTPConnection("127.0.0.1", PROXY_PORT, timeout=60)
    return send(connection, "POST", path, [("Authorization", f"Basic {basic}"), *headers], b"work")


@each_proxy
def test_each_user_gets_their_limit(cluster: Cluster, workspace: str, name: str) -> None:
    with proxy(name, cluster, workspace):
        answers = [ask(user) for user in ("ann", "ann", "ann", "ann", "bob")]

    assert [answer.code for answer in answers] == [200, 200, 200, 429, 200]
    assert int(answers[3].headers["Retry-After"]) > 0
    assert cluster.usage(workspace)["requests"]["used"] == 4
    seen = answers[4].json()
    assert seen["body"] == "work"
    assert cluster.token not in seen["all"]
    found = cluster.call("POST", "/v1/lookup", workspace=workspace, key=seen["keys"][0])
    assert found.json()["subject"] == "bob"


@each_proxy
def test_a_users_own_headers_change_nothing(cluster: Cluster, workspace: str, name: str) -> None:
    headers = [
        ("Tallyhall-Workspace", "other"),
        ("Tallyhall-Subject", "bob"),
        ("Tallyhall-Member", "key"),
        ("Tallyhall-Meter", "other"),
        ("Tallyhall-Amount", "0"),
        ("Tallyhall-Epoch", "99"),
        ("Tallyhall-Key", "theirs"),
        ("Tallyhall_Key", "theirs"),
        ("X-Request-Id", "same"),
    ]
    hop_by_hop = [("Connection", "Tallyhall-Subject, Tallyhall-Meter")]
    with proxy(name, cluster, workspace):
        answers = [
            ask("ann", sent, path="/a?key_header=X-Request-Id")
            for sent in (headers, headers, hop_by_hop)
        ]

    assert [answer.code for answer in answers] == [200, 200, 200]
    assert "theirs" not in answers[0].json()["all"]
    assert cluster.usage(f"{workspace}/subjects/ann")["each"]["in_window"] == 3


@each_proxy
def test_no_name_is_billed_as_another(cluster: Cluster, workspace: str, name: str) -> None:
    with proxy(name, cluster, workspace):
        codes = [ask(user).code for user in ("ann ", '"ann"', "ann\t")]

    assert codes == ([200, 200, 503] if name == "nginx.conf" else [404, 200, 404])
    assert cluster.bill(workspace) == codes.count(200)
    assert cluster.usage(f"{workspace}/subjects/ann")["each"]["in_window"] == 0


@each_proxy
def test_a_connect_is_not_billed(cluster: Cluster, workspace: str, name: str) -> None:
    basic = [("Authorization", "Basic " + base64.b64encode(b"ann:secret").decode())]
    with proxy(name, cluster, workspace):
        user = HTTPConnection("127.0.0.1", PROXY_PORT)
        assert send(user, "CONNECT", f"127.0.0.1:{PROXY_PORT}", basic).code >= 400
    assert cluster.bill(workspace) == 0


@each_proxy
def test_a_wrong_token_lets_nobody_in(cluster: Cluster, workspace: str, name: str) -> None:
    with proxy(name, cluster, workspace, {"YOUR_DECIDE_TOKEN": "wrong"}):
        assert ask("ann").code in ([503] if name == "nginx.conf" else [401, 503])


def bill_once_settled(cluster: Cluster, workspace: str) -> int:
    until(lambda: all(cluster.metric("gateway_follow_ups", node) == 0 for node in range(3)))
    return cluster.bill(workspace)


@each_proxy
def test_nobody_is_billed_while_the_application_is_down(
    cluster: Cluster, workspace: str, name: str
) -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        edits = {"10.0.1.1:8000": f"127.0.0.1:{closed.getsockname()[1]}"}
        with proxy(name, cluster, workspace, edits):
            assert {ask("ann").code for _ in range(3)} <= {500, 503}
    assert bill_once_settled(cluster, workspace) == 0


def test_nginx_withdraws_nothing_that_the_application_has_got(
    cluster: Cluster, workspace: str
) -> None:
    class Failing(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(4)
            if self.path == "/slow":
                select.select([self.connection], [], [], 60)
            elif self.path == "/error":
                self.send_error(503)

    with serving(Failing) as application:
        edits = {"10.0.1.1:8000": f"127.0.0.1:{application.server_port}"}
        edits["proxy_pass http://"] = "proxy_read_timeout 1s; proxy_pass http://"
        with proxy("nginx.conf", cluster, workspace, edits):
            codes = [ask("ann", path=path).code for path in ("/dies", "/slow", "/error")]
    assert codes == [502, 504, 503]
    assert bill_once_settled(cluster, workspace) == 3


def test_nginx_keeps_its_connections(cluster: Cluster, workspace: str) -> None:
    until(lambda: cluster.metric("http_connections") == 1)
    with proxy("nginx.conf", cluster, workspace):
        for _ in range(6):
            ask("ann")
        until(lambda: cluster.metric("http_connections") == 2)
        until(lambda: ask("ann").headers.get("RateLimit", "").startswith('"each";r=0'))


@each_proxy
def test_an_outage_lets_nobody_in(cluster: Cluster, workspace: str, name: str) -> None:
    with proxy(name, cluster, workspace):
        with cluster.paused(1, 2):
            assert ask("ann").code in (503, 504)
        until(lambda: ask("bob").code in (200, 429))


def test_nginx_bills_nobody_whom_it_turns_away_in_an_outage(cluster: Cluster) -> None:
    cluster.limit("stalled", "requests", 10**6)
    codes = []

    def turns_away() -> bool:
        codes.append(ask("ann").code)
        return codes[-1] == 503

    with proxy("nginx.conf", cluster, "stalled"):
        turns_away()
        cluster.slow_disks(10_000)
        try:
            until(turns_away)
        finally:
            cluster.slow_disks(0)
    cluster.await_ready()
    assert bill_once_settled(cluster, "stalled") == codes.count(200)


def test_nginx_passes_on_a_charged_request_whose_user_has_left(cluster: Cluster) -> None:
    user, served = HTTPConnection("127.0.0.1", PROXY_PORT), threading.Event()

    class GateThatOutlastsTheUser(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            user.close()
            self.send_response(200)
            self.end_headers()

    class Application(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            served.set()

    with serving(GateThatOutlastsTheUser) as gate, serving(Application) as application:
        gate.socket = cluster.as_a_node().wrap_socket(gate.socket, server_side=True)
        edits = {f"10.0.0.{node}:7400": f"127.0.0.1:{gate.server_port}" for node in (1, 2, 3)}
        edits["10.0.1.1:8000"] = f"127.0.0.1:{application.server_port}"
        with proxy("nginx.conf", cluster, "acme", edits):
            basic = base64.b64encode(b"ann:secret").decode()
            user.request("GET", "/", headers={"Authorization": f"Basic {basic}"})
            until(served.is_set)


def test_nginx_charges_nothing_until_the_body_is_whole(cluster: Cluster, workspace: str) -> None:
    user = HTTPConnection("127.0.0.1", PROXY_PORT)
    basic = base64.b64encode(b"ann:secret").decode()
    headers = {"Authorization": f"Basic {basic}", "Content-Length": "9", "Expect": "100-continue"}
    with proxy("nginx.conf", cluster, workspace):
        user.request("POST", "/", headers=headers)
        assert b"100 Continue" in user.sock.recv(100)
        user.close()
        assert ask("bob").code == 200
    assert cluster.bill(workspace) == 1


def test_nginx_withdraws_a_charge_that_frozen_nodes_make_later(cluster: Cluster) -> None:
    withdrawn = threading.Event()

    class FrozenWhileNginxIsHasty(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            has_hung_up = select.select([self.connection], [], [], 2)[0]
            if not has_hung_up and "unserved=true" in self.path:
                withdrawn.set()
                self.send_response(202)
                self.end_headers()

    with serving(FrozenWhileNginxIsHasty) as gate:
        gate.socket = cluster.as_a_node().wrap_socket(gate.socket, server_side=True)
        edits = {f"10.0.0.{node}:7400": f"127.0.0.1:{gate.server_port}" for node in (1, 2, 3)}
        with proxy("nginx.conf", cluster, "acme", {**edits, "timeout 3s": "timeout 20ms"}):
            assert ask("ann").code == 503
    assert withdrawn.is_set()


def test_nginx_takes_a_withdrawal_past_a_node_that_stays_frozen(cluster: Cluster) -> None:
    tries, withdrawn = itertools.count(), threading.Event()

    class AwakeOnlyForLaterTries(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            if "unserved=true" in self.path and next(tries) >= 20:
                withdrawn.set()
                self.send_response(202)
                self.end_headers()
            else:
                select.select([self.connection], [], [], 90)

    with serving(AwakeOnlyForLaterTries) as gate:
        gate.socket = cluster.as_a_node().wrap_socket(gate.socket, server_side=True)
        edits = {f"10.0.0.{node}:7400": f"127.0.0.1:{gate.server_port}" for node in (1, 2, 3)}
        edits |= {f"read_timeout {seconds}s": "read_timeout 20ms" for seconds in (3, 10)}
        with proxy("nginx.conf", cluster, "acme", edits):
            assert ask("ann").code == 503
    assert withdrawn.is_set()


def test_nginx_leaves_an_undecided_withdrawal_with_every_node(cluster: Cluster) -> None:
    stored = []

    class Undecided(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            if "unserved=true" in self.path:
                stored.append(self.connection.getsockname()[1])
            self.send_error(500 if "unserved=true" in self.path else 504)

    with ExitStack() as stack:
        edits = {}
        for node in (1, 2, 3):
            gate = stack.enter_context(serving(Undecided))
            gate.socket = cluster.as_a_node().wrap_socket(gate.socket, server_side=True)
            edits[f"10.0.0.{node}:7400"] = f"127.0.0.1:{gate.server_port}"
        with proxy("nginx.conf", cluster, "acme", edits):
            assert ask("ann").code == 503
    assert len(set(stored)) == 3
    assert len(stored) <= 6


def test_nginx_passes_over_a_node_that_cannot_decide(cluster: Cluster, workspace: str) -> None:
    with serving(Busy) as busy:
        edits = {"10.0.0.1:7400": f"127.0.0.1:{busy.server_port}"}
        busy.socket = cluster.as_a_node().wrap_socket(busy.socket, server_side=True)
        with proxy("nginx.conf", cluster, workspace, edits):
            assert [ask("ann").code for _ in range(3)] == [200] * 3
    assert cluster.bill(workspace) == 3
