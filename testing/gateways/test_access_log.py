"""`tallyhall bill-log`, on the logs that real nginx and Traefik write with deploy/gateways."""

from __future__ import annotations

import gzip
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pytest

from rig import PORT, PROXY_PORT, ROOT, Cluster, send, until
from test_proxies import Echo, ask, bill_once_settled, proxy, serving

TOKENS = 7


class Model(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(4)
        self.send_response(200)
        self.send_header("Tallyhall-Tokens", str(TOKENS))
        self.send_header("Tallyhall-Subject", "the application's")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


class Site:
    def __init__(self, cluster: Cluster, folder: Path, workspace: str) -> None:
        self.cluster, self.folder, self.workspace = cluster, folder, workspace
        self.log = folder / "tallyhall.log"
        self.served = 0

    @contextmanager
    def nginx(self, more: dict[str, str] | None = None) -> Iterator[None]:
        log_settings = (ROOT / "deploy/gateways/nginx-log.conf").read_text()
        log_settings = log_settings.replace("/var/log/nginx", str(self.folder))
        with serving(Model) as model:
            edits = {
                "10.0.1.1:8000": f"127.0.0.1:{model.server_port}",
                "upstream tallyhall_gate": log_settings.replace("acme", self.workspace)
                + "upstream tallyhall_gate",
                **(more or {}),
            }
            with proxy("nginx.conf", self.cluster, self.workspace, edits) as self.master:
                yield

    def visit(self, times: int) -> None:
        for _ in range(times):
            self.served += ask("ann", [("X-Request-Id", "same")]).code == 200
        # The one worker has written their lines by the time that it takes another request.
        send(HTTPConnection("127.0.0.1", PROXY_PORT), "GET", "/", [])

    def rename(self, suffix: str) -> Path:
        rotated = self.log.rename(f"{self.log}{suffix}")
        self.master.send_signal(signal.SIGUSR1)
        until(self.log.exists)
        return rotated

    def copy_and_truncate(self, suffix: str) -> None:
        shutil.copy(self.log, f"{self.log}{suffix}")
        os.truncate(self.log, 0)

    def command(self, *more: str, token: str = "", state: str = "state") -> dict[str, Any]:
        urls = ",".join(f"https://127.0.0.1:{PORT + node}" for node in range(3))
        words = [ROOT / "tallyhall", "bill-log", self.log, "--state", self.folder / state]
        return {
            "args": [*words, "--url", urls, "--ca", self.cluster.ca, *more],
            "env": os.environ | {"TALLYHALL_TOKEN": token or self.cluster.token},
        }

    @contextmanager
    def followed(self) -> Iterator[None]:
        """It ends with a kill."""
        with subprocess.Popen(**self.command("--timeout=2")) as follower:
            try:
                yield
                assert follower.poll() is None
            finally:
                follower.kill()

    def once(self, *more: str, **how: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            **self.command("--once", *more, **how), capture_output=True, text=True
        )

    def append(self, **fields: Any) -> None:
        with self.log.open("a") as log:
            line = {"time": round(time.time(), 3), "workspace": self.workspace, **fields}
            print(json.dumps(line), file=log)

    def billed(self) -> int:
        return self.cluster.bill(self.workspace, "tokens")

    def rejected(self, state: str = "state") -> list[Any]:
        file = self.folder / state / "rejected.jsonl"
        return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []

    def assert_all_is_billed_once(self) -> None:
        assert self.once().returncode == 0
        assert self.billed() == TOKENS * self.served > 0
        assert self.rejected() == []


@pytest.fixture
def site(cluster: Cluster) -> Iterator[Site]:
    with TemporaryDirectory() as temporary:
        folder = Path(temporary)
        # nginx's workers reopen the log as another user.
        folder.chmod(0o755)
        cluster.limit(folder.name, "requests", 10**9)
        cluster.limit(folder.name, "tokens", 10**9)
        yield Site(cluster, folder, folder.name)


def test_work_is_billed_once_through_rotations_while_it_runs_and_while_it_is_down(
    site: Site,
) -> None:
    with site.nginx():
        site.visit(5)
        with site.followed():
            for rotate, suffix in (site.rename, ".1"), (site.copy_and_truncate, ".2"):
                site.visit(5)
                rotate(suffix)
                site.visit(5)
                until(lambda: site.billed() == TOKENS * site.served)
        site.visit(5)
        oldest = site.rename(".3")
        site.visit(5)
        site.copy_and_truncate("-20270110")
        site.visit(5)
        site.rename(".4")
        site.visit(5)
    Path(f"{oldest}.gz").write_bytes(gzip.compress(oldest.read_bytes()))
    oldest.unlink()

    site.assert_all_is_billed_once()
    assert site.once(state="another").returncode == 0
    assert site.billed() == TOKENS * site.served


def test_kills_under_load_and_an_outage_lose_nothing(site: Site) -> None:
    done = threading.Event()

    def keep_visiting() -> None:
        while not done.wait(0.01):
            site.visit(1)

    with site.nginx(), ThreadPoolExecutor() as pool:
        user = pool.submit(keep_visiting)
        try:
            for kill in range(4):
                with site.followed():
                    before = site.billed()
                    until(lambda: site.billed() > before)  # noqa: B023
                    site.rename(f".{kill}")
        finally:
            done.set()
        user.result()
        site.visit(20)
    with site.cluster.paused(1, 2):
        waiting = site.once("--timeout=2")
        assert (waiting.returncode, "wait for the cluster" in waiting.stderr) == (1, True)
        for file in site.folder.glob("tallyhall.log*"):
            file.rename(site.folder / f"elsewhere-{file.name}")

    assert site.once().stdout.startswith("billed")
    assert site.billed() == TOKENS * site.served
    assert all("no copy was found" in each["why"] for each in site.rejected())


def test_nothing_in_the_log_withdraws_a_charge(site: Site) -> None:
    with site.nginx():
        site.visit(1)
    line = json.loads(site.log.read_text())
    headers = [
        ("Authorization", f"Bearer {site.cluster.token}"),
        ("Tallyhall-Workspace", site.workspace),
        ("Tallyhall-Subject", line["subject"]),
        ("Tallyhall-Meter", "requests"),
        ("Id", line["id"]),
    ]
    send(site.cluster.connect(), "GET", "/v1/gate?secret_header=Id&unserved=true", headers)

    assert (line["subject"], bill_once_settled(site.cluster, site.workspace)) == ("ann", 1)


def test_a_name_that_nginx_has_not_checked_is_not_logged(site: Site) -> None:
    unchecked = "location /open { proxy_pass http://127.0.0.1:%d; } location @charge {"
    with serving(Model) as model, site.nginx({"location @charge {": unchecked % model.server_port}):
        assert ask("victim", path="/open").code == 200
        until(site.log.read_text)

    assert json.loads(site.log.read_text())["subject"] == "the application's"


def test_lines_that_the_cluster_refuses_are_named_and_can_be_billed_later(site: Site) -> None:
    site.append(id="old", time=int(time.time()) - 2 * 86_400, amounts={"tokens": 100})
    site.append(id="early", amounts={"tokens": 10, "images": 1})
    site.append(id="good", amounts={"tokens": 1}, labels={"model": "small"})
    done = site.once()

    assert (done.returncode, done.stdout) == (1, "billed 1 lines and rejected 2\n")
    old, early = site.rejected()
    assert [each["why"].split(":")[0] for each in (old, early)] == ["too_old", "no_limit"]
    site.cluster.limit(site.workspace, "images", 5)
    with site.log.open("a") as log:
        print(early["line"], file=log)
    assert site.once().returncode == 0
    assert site.billed() == 11


def test_a_line_refunds_a_request_that_was_never_passed_on(site: Site) -> None:
    site.cluster.call(
        "POST", "/v1/charge", workspace=site.workspace, key="k", amounts={"tokens": 5}
    )
    site.append(refund="k")
    site.append(refund="k")
    token = site.cluster.new_token("log", scopes=["decide", "billing"])

    assert site.once(token=token).returncode == 0
    assert site.billed() == 0


def bill_after_refunds(site: Site) -> int:
    token = site.cluster.new_token(uuid.uuid4().hex, scopes=["decide", "billing"])
    assert site.once(token=token).returncode == 0
    return site.cluster.bill(site.workspace)


def test_traefik_bills_nobody_if_the_application_stops_after_its_check(site: Site) -> None:
    with socket.socket() as closed, serving(Echo) as application:
        closed.bind(("127.0.0.1", 0))
        gone = f"127.0.0.1:{closed.getsockname()[1]}"
        health = f"127.0.0.1:{application.server_port}/health"
        edits = {
            "10.0.1.1:8000": gone,
            f"{gone}/health": health,
            "/var/log/traefik": str(site.folder),
        }
        with proxy("traefik.yaml", site.cluster, site.workspace, edits):
            assert [ask("ann").code for _ in range(3)] == [429] * 3
            until(lambda: site.log.read_text().count("\n") == 3)
    assert bill_after_refunds(site) == 0


@pytest.mark.parametrize("is_charged", [True, False])
def test_traefik_withdraws_a_charge_whose_answer_is_lost(site: Site, is_charged: bool) -> None:
    held_up: list[tuple[str, list[tuple[str, str]]]] = []

    class Relay(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            headers = [each for each in self.headers.items() if each[0] != "Host"]
            if self.path.endswith("/attempt"):
                made = send(site.cluster.connect(), "GET", self.path, headers)
                self.send_response(made.code)
                self.send_header("Gate-Attempt", made.headers["Gate-Attempt"])
                self.end_headers()
            elif is_charged:
                assert send(site.cluster.connect(), "GET", self.path, headers).code == 200
            else:
                held_up.append((self.path, headers))

    with serving(Relay) as relay:
        relay.socket = site.cluster.as_a_node().wrap_socket(relay.socket, server_side=True)
        edits = {
            "tallyhall.internal:7400": f"127.0.0.1:{relay.server_port}",
            "/var/log/traefik": str(site.folder),
        }
        with proxy("traefik.yaml", site.cluster, site.workspace, edits):
            assert ask("ann").code == 500
            until(site.log.read_text)
    assert site.cluster.bill(site.workspace) == is_charged
    assert bill_after_refunds(site) == 0
    for path, headers in held_up:
        assert send(site.cluster.connect(), "GET", path, headers).json()["status"] == "voided"


def test_traefik_withdraws_no_attempt_that_a_user_names(site: Site) -> None:
    class Unwell(Echo):
        def do_GET(self) -> None:
            self.send_error(503)

    attempt = [("Gate-Attempt", "served"), ("Tallyhall-Workspace", site.workspace)]
    charge = [*attempt, ("Tallyhall-Subject", "ann"), ("Tallyhall-Meter", "requests")]
    charge += [("Authorization", f"Bearer {site.cluster.token}")]
    path = "/v1/gate?attempt_header=Gate-Attempt"
    assert send(site.cluster.connect(), "GET", path, charge).code == 200
    with serving(Unwell) as application:
        edits = {
            "10.0.1.1:8000": f"127.0.0.1:{application.server_port}",
            "/var/log/traefik": str(site.folder),
        }
        with proxy("traefik.yaml", site.cluster, site.workspace, edits):
            assert ask("ann", [*attempt, ("Tallyhall-Asked", "true")]).code == 503
            until(lambda: "served" in site.log.read_text())
    assert bill_after_refunds(site) == 1


def test_traefik_refunds_nothing_that_the_application_has_got(site: Site) -> None:
    keys = []

    class Failing(Echo):
        def do_POST(self) -> None:
            self.rfile.read(4)
            keys.append(self.headers["Tallyhall-Key"])
            if self.path != "/dies":
                self.send_error(int(self.path[1:]))

    site.cluster.limit(site.workspace, "requests", 4)
    with serving(Failing) as application:
        edits = {
            "10.0.1.1:8000": f"127.0.0.1:{application.server_port}",
            "/var/log/traefik": str(site.folder),
            # Every request is logged, as in a log that serves other purposes too.
            '["429", "499-599"]': '["100-599"]',
        }
        with proxy("traefik.yaml", site.cluster, site.workspace, edits):
            codes = [ask("ann", path=path).code for path in ("/dies", "/429", "/502", "/503")]
            forged = [("Tallyhall-Workspace", site.workspace), ("Tallyhall-Key", keys[0])]
            codes += [ask("ann", forged, password).code for password in ("secret", "wrong")]
            assert codes == [502, 429, 502, 503, 429, 401]
            until(lambda: site.log.read_text().count(keys[0]) == 2)
    assert bill_after_refunds(site) == len(keys) == 4


def test_traefik_refunds_no_429_that_the_application_cuts_short(site: Site) -> None:
    class CutShort(Echo):
        def do_POST(self) -> None:
            self.rfile.read(4)
            self.wfile.write(b"HTTP/1.1 429 No\r\nX-Retry-In: 1s\r\nContent-Length: 9\r\n\r\nhalf")

    with serving(CutShort) as application:
        edits = {
            "10.0.1.1:8000": f"127.0.0.1:{application.server_port}",
            "/var/log/traefik": str(site.folder),
        }
        with proxy("traefik.yaml", site.cluster, site.workspace, edits):
            with pytest.raises((HTTPException, OSError)):
                ask("ann")
            until(site.log.read_text)
    assert bill_after_refunds(site) == 1


def test_a_mistake_stops_it_with_its_cause_and_loses_nothing(site: Site) -> None:
    missing = site.once()
    assert (missing.returncode, "there is no file" in missing.stderr) == (2, True)
    site.append(id="a", amounts={"tokens": 1})
    refused = site.once(token="wrong")
    assert (refused.returncode, "unauthorized" in refused.stderr) == (1, True)
    with site.followed():
        until(lambda: site.billed() == 1)
        assert "another tallyhall bill-log" in site.once().stderr
