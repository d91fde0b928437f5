"""Runs each scenario once per client. `clients/test` installs them, in the folder INSTALLED."""

import json
import os
import subprocess
import sys
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster

INSTALLED = Path(os.environ["INSTALLED"])
DRIVERS = {
    "java": ["java", "-cp", "target/dependency/*", "Driver.java"],
    "python": [sys.executable, "driver.py"],
    "python-async": [sys.executable, "driver.py", "async"],
    "typescript": ["node", "driver.js"],
}


class Driver:
    """A client in a process of its own. Each line in is one call, and each line out its answer."""

    def __init__(self, language: str, cluster: Cluster, via: str | None = None) -> None:
        self.language = language
        port = "binary" if language == "java" else "http"
        self._token = cluster.token
        self._process = subprocess.Popen(
            DRIVERS[language],
            cwd=INSTALLED,
            env=os.environ
            | {
                "NODES": via or ",".join(node[port] for node in cluster.nodes),
                "CA": str(cluster.ca),
                "NODE_EXTRA_CA_CERTS": str(cluster.ca),
                "PYTHONPATH": str(INSTALLED / "python"),
            },
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )

    def __call__(self, call: str, workspace: str, **fields: object) -> Any:
        self.send(call, workspace, **fields)
        return self.receive()

    def send(self, call: str, workspace: str, **fields: object) -> None:
        assert self._process.stdin
        line = {"call": call, "workspace": workspace, "token": self._token, "timeout_ms": 30_000}
        print(json.dumps(line | fields), file=self._process.stdin, flush=True)

    def receive(self) -> Any:
        assert self._process.stdout
        return json.loads(self._process.stdout.readline())

    def signal(self, number: int) -> None:
        self._process.send_signal(number)

    def stop(self) -> None:
        self._process.communicate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    started = Cluster(tmp_path_factory.mktemp("cluster"))
    yield started
    started.stop()


@pytest.fixture(scope="session", params=DRIVERS)
def client(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[Driver]:
    driver = Driver(request.param, cluster)
    yield driver
    driver.stop()


@pytest.fixture
def workspace(cluster: Cluster) -> str:
    """A new workspace, with 100 tokens and 100 requests for life."""
    name = uuid.uuid4().hex
    for meter in ("tokens", "requests"):
        cluster.put(name, meter, 100, "lifetime", meter)
    return name
