"""A client in a process of its own, whose scopes a test takes through one step at a time."""

import json
import os
import resource
import subprocess
import sys
from pathlib import Path
from typing import Any

from cluster import Cluster
from conftest import INSTALLED

COMMANDS = {
    "java": ["java", "-Xmx256m", "-cp", "target/dependency/*", "Steps.java"],
    "python": [sys.executable, "steps.py"],
    "typescript": ["node", "steps.js"],
    "python-async": [sys.executable, "steps.py", "async"],
}


def table(name: str) -> list[list[str]]:
    lines = Path(__file__).with_name(name).read_text().splitlines()
    return [line.split(",") for line in lines if not line.startswith("#")]


def options_in(words: list[str]) -> dict[str, str]:
    return {name: value for name, _, value in (word.partition("=") for word in words)}


class Remote:
    def __init__(self, language: str, cluster: Cluster, log: Path) -> None:
        port = "binary" if language == "java" else "http"
        self.log = log
        self._process = subprocess.Popen(
            COMMANDS[language],
            cwd=INSTALLED,
            env=os.environ
            | {
                "NODES": ",".join(node[port] for node in cluster.nodes),
                "TOKEN": cluster.token,
                "CA": str(cluster.ca),
                "NODE_EXTRA_CA_CERTS": str(cluster.ca),
                "PYTHONPATH": str(INSTALLED / "python"),
            },
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            encoding="utf-8",
        )
        # Another process writes the log, since Node.js dies if its own is on a full disk.
        with log.open("w") as errors:
            self._logger = subprocess.Popen(["cat"], stdin=self._process.stderr, stdout=errors)

    def __call__(self, step: str, **fields: object) -> Any:
        """Fields that are None are left out."""
        assert self._process.stdin
        assert self._process.stdout
        given = {name: value for name, value in fields.items() if value is not None}
        print(json.dumps({"step": step} | given), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        assert line, self.log.read_text()
        return json.loads(line)

    def limit_files(self, size: int) -> None:
        """Longer writes then fail halfway, as on a full disk."""
        resource.prlimit(self._process.pid, resource.RLIMIT_FSIZE, (size, size))

    def terminate(self) -> None:
        self._process.terminate()
        self._process.wait()

    def kill(self) -> None:
        with self._process, self._logger:
            self._process.kill()
