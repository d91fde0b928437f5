"""A real three-node cluster with TLS and tokens, started by the launcher."""

import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import httpx

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = ROOT / "tallyhall"


class Cluster:
    def __init__(self, folder: Path) -> None:
        subprocess.run([LAUNCHER, "credentials", folder / "keys"], check=True)
        self.ca = folder / "keys" / "ca.pem"
        self.token = (folder / "keys" / "admin.token").read_text().strip()
        self._folder, self._port = folder, free_ports(9)
        self._start()

    def _start(self) -> None:
        folder = self._folder
        options = f"dev --testing --port {self._port} --dir data --credentials keys/node"
        self._dev = subprocess.Popen(
            [LAUNCHER, *options.split()], cwd=folder, stdout=subprocess.PIPE
        )
        self._restarted: list[subprocess.Popen[bytes]] = []
        assert self._dev.stdout
        assert self._dev.stdout.readline().startswith(b"ready")
        self.nodes: list[Any] = json.loads((folder / "data" / "cluster.json").read_text())["nodes"]
        self.http = httpx.Client(
            base_url=self.nodes[0]["http"],
            headers={"Authorization": f"Bearer {self.token}"},
            verify=ssl.create_default_context(cafile=self.ca),
            timeout=60,
        )

    def start_empty(self) -> None:
        """Replaces the cluster with nodes that wait for a restore, at the same addresses."""
        self.stop()
        for node in self.nodes:
            shutil.rmtree(self._folder / node["data"])
            node["command"] = [it for it in node["command"] if not it.startswith("--founders")]
            self._restart(node)
        eventually(lambda: all(map(_listens, self.nodes)))

    def _restart(self, node: Any) -> None:
        with open(self._folder / node["log"], "a") as log:
            self._restarted.append(
                subprocess.Popen(node["command"], cwd=self._folder, stdout=log, stderr=log)
            )
        node["pid"] = self._restarted[-1].pid

    def command(self, *arguments: str | Path) -> None:
        access = ["--url", self.nodes[0]["http"], "--ca", self.ca]
        environment = os.environ | {"TALLYHALL_TOKEN": self.token}
        subprocess.run([LAUNCHER, *arguments, *access], env=environment, check=True)

    def post(self, path: str, **body: object) -> Any:
        return self.http.post(path, json=body).json()

    def figures(self, workspace: str) -> tuple[int, int]:
        """Used and held on the limit `tokens`, read without any of the clients."""
        usage = self.usage(workspace)["tokens"]
        return usage["used"], usage["held"]

    def usage(self, workspace: str, **query: str) -> dict[str, Any]:
        """By the limit's name."""
        answer = self.http.get(f"/v1/workspaces/{workspace}/usage", params=query).json()
        return {each["name"]: each for each in answer["usage"]}

    def put(self, workspace: str, name: str, limit: int, period: str, meter: str) -> None:
        body = {"period": period, "meter": meter, "limit": limit}
        answer = self.ask("PUT", f"/v1/workspaces/{workspace}/limits/{name}", body)
        assert answer["status"] == "ok", answer

    def ask(self, method: str, path: str, body: object = None) -> Any:
        """Resends as a caller must: a node may answer too late, or the range may be stalled."""
        deadline = time.monotonic() + 60
        while True:
            answer = self.http.request(method, path, json=body)
            if answer.status_code not in (503, 504) or time.monotonic() > deadline:
                return answer.json()
            print(f"a {method} is resent after {answer.text}")
            time.sleep(0.1)

    def leader_of(self, workspace: str) -> Any:
        ranges = self.http.get("/v1/admin/ranges", params={"workspace": workspace}).json()["ranges"]
        return next(node for node in self.nodes if node["name"] == ranges[0]["leader"])

    def freeze(self, *nodes: Any) -> None:
        """A node goes on answering until its first thread has been given a core to stop on."""
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        eventually(lambda: all(_is_stopped(node["pid"]) for node in nodes))

    @contextmanager
    def frozen(self, *nodes: Any) -> Iterator[None]:
        try:
            self.freeze(*nodes)
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
            eventually(self._is_available)

    @contextmanager
    def killed(self, *nodes: Any) -> Iterator[None]:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            eventually(lambda: not any(map(_listens, nodes)))
            for node in nodes:
                self._restart(node)
            eventually(self._is_available)

    def _is_available(self) -> bool:
        with suppress(httpx.TransportError):
            ready = all(self.http.get(f"{n['http']}/health/ready").is_success for n in self.nodes)
            return ready and self.http.get("/v1/admin/status").json().get("unavailable") == []
        return False

    def stop(self) -> None:
        for process in self._restarted:
            process.kill()
            process.wait()
        if self._dev.returncode is None:
            self._dev.terminate()
            self._dev.communicate()


def _listens(node: Any) -> bool:
    """A killed process keeps its ports, and the lock on its folder, for a moment."""
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", httpx.URL(node["http"]).port)) == 0


def _is_stopped(pid: int) -> bool:
    return subprocess.check_output(["ps", "-o", "state=", "-p", str(pid)]).startswith(b"T")


def eventually(condition: Callable[[], object], seconds: int = 60) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"it did not happen within {seconds} s"
        time.sleep(0.05)


def free_ports(count: int) -> int:
    """The first of a run below the ports that outgoing connections take."""
    while True:
        first = random.randrange(20_000, 30_000)
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first
