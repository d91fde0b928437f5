"""Runs each page's `console` blocks in one shell, on a cluster of its own.

An answer must have all that the page shows of it.
"""

import json
import random
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = ROOT / "tallyhall"
PAGES = sorted(page for page in (ROOT / "docs").glob("*.md") if "```console" in page.read_text())
END_OF_OUTPUT = "@@@"

# Resends as a caller must, since a crowded machine can make any call `busy`.
PRELUDE = """set -eo pipefail
curl() { command curl -sS -o answer -w '%{http_code}' "$@" >code
  if grep -q '^50[34]' code; then sleep 0.2; curl "$@"; else cat answer; fi; }
"""


def steps(page: Path) -> list[tuple[str, str]]:
    """Each command, with the output that is shown for it."""
    blocks = re.findall(r"```console\n(.*?)```", page.read_text(), re.S)
    return re.findall(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).+\n)*)", "".join(blocks), re.M)


def has(answer: Any, shown: Any) -> bool:
    if isinstance(shown, dict):
        return all(name in answer and has(answer[name], shown[name]) for name in shown)
    if isinstance(shown, list) and shown:
        return all(any(has(each, item) for each in answer) for item in shown)
    return bool(answer == shown)


def free_ports(count: int) -> int:
    while True:
        first = random.randrange(30_000, 32_000)
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first


@pytest.fixture
def port(tmp_path: Path) -> Iterator[int]:
    first = free_ports(3)
    options = (
        f"dev --nodes 1 --port {first} --dir data --jvm-option=-Xmx512m -- --warm-up-seconds 0"
    )
    with subprocess.Popen(
        [LAUNCHER, *options.split()], cwd=tmp_path, stdout=subprocess.PIPE
    ) as dev:
        try:
            assert dev.stdout
            assert dev.stdout.readline().startswith(b"ready")
            yield first
        finally:
            dev.terminate()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.stem)
def test_a_recipe_gives_what_it_shows(page: Path, port: int, tmp_path: Path) -> None:
    script = "".join(f"{command}\necho {END_OF_OUTPUT}\n" for command, _ in steps(page))
    script = f"{PRELUDE}export TALLYHALL_URL=http://localhost:7400\n{script}"
    script = script.replace("localhost:7400", f"localhost:{port}")
    script = script.replace("./tallyhall", f"'{LAUNCHER}'")

    printed = subprocess.check_output(["bash", "-c", script], cwd=tmp_path, text=True, timeout=900)

    *outputs, _ = printed.split(f"{END_OF_OUTPUT}\n")
    for (command, shown), output in zip(steps(page), outputs, strict=True):
        if shown.startswith("{"):
            assert has(json.loads(output), json.loads(shown)), f"{command}\n{output}"
        elif shown:
            assert output.split() == shown.split(), command
        elif command.startswith("curl"):
            assert "message" not in json.loads(output), f"{command}\n{output}"
