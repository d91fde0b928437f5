from __future__ import annotations

import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from rig import GRPC_PORT, PORT, ROOT, Cluster, running


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Elections may go on after an outage, and would disturb the other tests."""
    items.sort(key=lambda item: "outage" in item.name)


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    tallyhall = ROOT / "tallyhall"
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([tallyhall, "credentials", f"{folder}/secrets"], check=True)
        with running(
            tallyhall,
            "dev",
            f"--dir={folder}",
            f"--port={PORT}",
            f"--grpc-port={GRPC_PORT}",
            f"--credentials={folder}/secrets/node",
            "--testing",
            "--jvm-option=-Xmx300m",
            "--jvm-option=-XX:TieredStopAtLevel=1",
            "--",
            "--warm-up-seconds=0",
            "--max-connections=40",
        ) as dev:
            assert dev.stdout is not None
            assert any(line.startswith("ready") for line in dev.stdout)
            started = Cluster(Path(folder))
            with started.restarted:
                yield started


@pytest.fixture
def workspace(cluster: Cluster) -> str:
    """It allows 100 requests in all, and 3 for each subject."""
    name = uuid.uuid4().hex
    cluster.limit(name, "requests", 100)
    cluster.limit(name, "each", 3, meter="requests", per="subject", period="day", sliding=True)
    return name
