"""The processes of `tallyhall dev`, known only through its cluster.json."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .caller import PATIENCE_SECONDS, Caller


class NotRecovered(Exception):
    pass


def await_that(done: Callable[[], bool], problem: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not done():
        if time.monotonic() > deadline:
            raise NotRecovered(problem)
        time.sleep(0.2)


@dataclass
class Node:
    name: str
    address: str
    binary: str
    data: Path
    log: Path
    command: list[str]
    pid: int | None
    restarted: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def is_running(self) -> bool:
        if self.restarted:
            return self.restarted.poll() is None
        try:
            if self.pid is not None:
                os.kill(self.pid, 0)
        except ProcessLookupError:
            self.pid = None
        return self.pid is not None

    def start(self) -> None:
        with self.log.open("a") as log:
            self.restarted = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.restarted.pid


def stop(nodes: list[Node], number: int = signal.SIGKILL) -> None:
    for node in nodes:
        node.signal(number)
    deadline = time.monotonic() + PATIENCE_SECONDS
    for node in nodes:
        while node.is_running():
            if time.monotonic() > deadline:
                raise NotRecovered(f"{node.name} does not stop")
            time.sleep(0.02)
        node.pid = None


def free_ports(count: int) -> int:
    """The first of a run of free ports, below those that outgoing connections take."""
    while True:
        first = random.randrange(20_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first


class Cluster:
    def __init__(
        self,
        launcher: Path,
        folder: Path,
        size: int,
        port: int | None,
        *node_options: str,
        plain: bool = False,
    ) -> None:
        """`plain` gives the nodes no options, for releases that lack them."""
        port = port or free_ports(3 * size + 1)
        options = ["--testing", f"--nodes={size}", f"--dir={folder}", f"--port={port}"]
        if not plain:
            options += ["--", "--warm-up-seconds=0"]  # It only makes the many restarts slower.
            options += ["--max-clock-jump-hours=1"]  # As in production; dev would follow any jump.
            options += node_options
        self._dev = subprocess.Popen([launcher, "dev", *options], stdout=subprocess.PIPE, text=True)
        if not any(line.startswith("ready") for line in self._dev.stdout or ()):
            raise SystemExit(f"tallyhall dev did not start; see the logs in {folder}")
        self.nodes = [
            Node(
                name=node["name"],
                address=node["http"].removeprefix("http://"),
                binary=node["binary"],
                data=Path(node["data"]),
                log=Path(node["log"]),
                command=node["command"],
                pid=node["pid"],
            )
            for node in json.loads((folder / "cluster.json").read_text())["nodes"]
        ]

    def await_health(self, caller: Caller) -> None:
        """Waits for full strength, so that two faults never add up to a lost majority."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while ailment := self._ailment(caller):
            if time.monotonic() > deadline:
                raise NotRecovered(ailment)
            time.sleep(0.3)

    def _ailment(self, caller: Caller) -> str | None:
        for node in self.nodes:
            if not node.is_running():
                raise NotRecovered(f"{node.name} stopped by itself; see {node.log}")
            if caller.send("ready", {}, node=node.address).code != 200:
                return f"{node.name} is not ready"
        status = caller.send("admin/status", {}).answer
        short = status.get("under_replicated") or status.get("directory_under_replicated")
        if status.get("unavailable") != [] or short:
            return f"the status stays {status}"
        return None

    def close(self) -> None:
        stop(self.nodes)
        self._dev.terminate()
        self._dev.wait()
