"""Runs the programs in docs/clients.md as they are written, but for the cluster's address."""

import os
import re
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cluster import ROOT, Cluster
from conftest import INSTALLED

BLOCKS: list[tuple[str, str]] = re.findall(
    r"```(python|ts|java)\n(.*?)```", (ROOT / "docs" / "clients.md").read_text(), re.DOTALL
)
RUNNERS = {
    "python": ("manual.py", [sys.executable]),
    "ts": ("manual.js", ["node"]),
    "java": ("Manual.java", ["java", "-cp", "target/dependency/*"]),
}


def block(language: str, containing: str) -> str:
    [text] = [text for kind, text in BLOCKS if kind == language and containing in text]
    return text


def start(language: str, text: str, cluster: Cluster, workspace: str) -> subprocess.Popen[str]:
    node, token, ca = cluster.nodes[0], cluster.token, cluster.ca
    access = f'token="{token}", ca="{ca}"' if language == "python" else f'{{ token: "{token}" }}'
    settings = (
        f'ClientSettings.of(java.util.List.of("{node["binary"]}")).withToken("{token}")'
        f'.withAuthority(java.nio.file.Path.of("{ca}"))'
    )
    name, command = RUNNERS[language]
    Path(INSTALLED, name).write_text(
        text.replace('"http://127.0.0.1:7400"', f'"{node["http"]}", {access}')
        .replace('TallyhallClient.connect("127.0.0.1:7403")', f"new TallyhallClient({settings})")
        .replace("(String[] arguments)", "(String[] arguments) throws Exception")
        .replace("quillbyte", workspace)
    )
    environment = {"PYTHONPATH": "python", "PYTHONUNBUFFERED": "1", "NODE_EXTRA_CA_CERTS": str(ca)}
    return subprocess.Popen(
        [*command, name],
        cwd=INSTALLED,
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        text=True,
    )


def test_every_program_is_run_below() -> None:
    assert len(BLOCKS) == 7


@pytest.mark.parametrize("language", RUNNERS)
def test_the_first_program(language: str, cluster: Cluster, workspace: str) -> None:
    workspace = f"new-{workspace}"
    with start(language, block(language, "1400"), cluster, workspace) as program:
        program.communicate()
    assert (program.returncode, cluster.figures(workspace)) == (0, (1403, 0))


@pytest.mark.parametrize(
    ("language", "recipe"),
    [("python", "signal.signal("), ("python", "add_signal_handler"), ("ts", "SIGTERM")],
)
def test_stopping(language: str, recipe: str, cluster: Cluster, workspace: str) -> None:
    workspace = f"new-{workspace}"
    cluster.put(workspace, "tokens", 10**6, "lifetime", "tokens")
    with start(language, block(language, recipe), cluster, workspace) as program:
        assert program.stdout
        printed = [program.stdout.readline() for _ in range(3)]
        program.terminate()
        printed += program.stdout
    used, held = cluster.figures(workspace)
    # The signal can fall between a token's count and its line.
    assert (program.returncode, held) == (0, 0)
    assert used - len(printed) in (0, 1)


@pytest.mark.parametrize("ending", ["open", "commit", "release"])
def test_making_a_bill_again(ending: str, cluster: Cluster, workspace: str) -> None:
    amounts = {"tokens": 4, "requests": 0}
    cluster.post("/v1/reserve", workspace=workspace, key="k", amounts=amounts)
    if ending != "open":
        cluster.post(f"/v1/{ending}", workspace=workspace, key="k")
    cluster.http.delete(f"/v1/workspaces/{workspace}/limits/requests").raise_for_status()
    twice = f"""
for _ in range(2):
    make_again(Client("http://127.0.0.1:7400"), Bill("commit", "quillbyte", "k", {amounts}))
"""
    with start("python", block("python", "def make_again") + twice, cluster, workspace) as program:
        program.communicate()
    assert (program.returncode, cluster.figures(workspace)) == (0, (4, 0))


@pytest.mark.parametrize(
    ("call", "hold", "days_ago", "used"),
    [
        ("record", "missing", 0, 4),
        ("commit", "missing", 0, 4),
        ("commit", "missing", None, 0),
        ("record", "missing", 400, 0),
        ("commit", "missing", 400, 0),
        ("commit", "released", 400, 0),
        ("commit", "voided", 0, 4),
        ("commit", "voided", None, 0),
        ("commit", "voided", 400, 0),
    ],
)
def test_a_bill_whose_key_may_be_lost_is_not_made_again(
    call: str, hold: str, days_ago: int | None, used: int, cluster: Cluster, workspace: str
) -> None:
    """A bill from before a restore meets the same rule as one from before the retention."""
    if hold == "released":
        cluster.post("/v1/reserve", workspace=workspace, key="k", amounts={"tokens": 4})
    if hold != "missing":
        cluster.post("/v1/release", workspace=workspace, key="k")
    sent = None if days_ago is None else (datetime.now(UTC) - timedelta(days_ago)).isoformat()
    again = f"""
bill = Bill("{call}", "quillbyte", "k", {{"tokens": 4}}, {sent!r})
make_again(Client("http://127.0.0.1:7400"), bill)
"""
    with start("python", block("python", "def make_again") + again, cluster, workspace) as program:
        program.communicate()
    assert (program.returncode, cluster.figures(workspace)) == (0, (used, 0))


@pytest.mark.parametrize("requests", [0, 1])
def test_a_bill_keeps_its_key_while_some_of_its_work_has_no_limit(
    requests: int, cluster: Cluster, workspace: str
) -> None:
    again = f"""
bill = Bill("record", "quillbyte", "k", {{"requests": {requests}, "images": 5}})
print(make_again(Client("http://127.0.0.1:7400"), bill).status)
"""

    def make_again() -> str:
        with start("python", block("python", "def make_again") + again, cluster, workspace) as it:
            return it.communicate()[0].strip()

    assert make_again() == "no_limit"
    cluster.put(workspace, "images", 100, "lifetime", "images")
    assert make_again() == "committed"
    usage = cluster.usage(workspace)
    assert (usage["requests"]["used"], usage["images"]["used"]) == (requests, 5)
