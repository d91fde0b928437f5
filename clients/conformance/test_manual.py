"""Runs the programs in the clients' pages as they are written, but for the cluster's address."""

import os
import re
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from pathlib import Path

import pytest
from cluster import ROOT, Cluster, eventually
from conftest import INSTALLED

BLOCKS: list[tuple[str, str]] = re.findall(
    r"```(python|ts|java)\n(.*?)```",
    "".join((ROOT / page).read_text() for page in ("docs/clients.md", "clients/README.md")),
    re.DOTALL,
)
RUNNERS = {
    "python": (".py", [sys.executable]),
    "ts": (".js", ["node"]),
    "java": (".java", ["java", "-cp", "target/dependency/*"]),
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
    suffix, command = RUNNERS[language]
    name = f"manual{workspace}{suffix}"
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
    assert len(BLOCKS) == 6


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


@pytest.mark.parametrize("ending", ["open", "expired", "committed"])
def test_a_bill_can_be_made_twice(ending: str, cluster: Cluster, workspace: str) -> None:
    """As the manual says, and with a meter that had no work and has lost its limit."""
    call = {"workspace": workspace, "key": "k"}
    amounts, ttl_ms = {"tokens": 4, "requests": 0}, 1 if ending == "expired" else 60_000
    cluster.post("/v1/reserve", **call, amounts=amounts, ttl_ms=ttl_ms)
    if ending == "committed":
        cluster.post("/v1/report", **call, amounts=amounts | {"tokens": 3}, final=True)
    eventually(lambda: ending == "open" or cluster.figures(workspace)[1] == 0)
    cluster.http.delete(f"/v1/workspaces/{workspace}/limits/requests").raise_for_status()
    for _ in range(2):
        answer = cluster.post("/v1/report", **call, amounts=amounts, final=True)
        assert (answer["status"], cluster.figures(workspace)) == ("committed", (4, 0))


@pytest.mark.parametrize("hold", ["missing", "released", "voided"])
@pytest.mark.parametrize(("days_ago", "used"), [(0, 4), (400, 0)])
def test_a_bill_whose_key_may_be_lost_is_not_recorded(
    hold: str, days_ago: int, used: int, cluster: Cluster, workspace: str
) -> None:
    """A bill from before a restore meets the same rule as one from before the retention."""
    bill = {"workspace": workspace, "amounts": {"tokens": 4}}
    if hold == "released":
        cluster.post("/v1/reserve", **bill, key="k")
    if hold != "missing":
        cluster.post("/v1/release", workspace=workspace, key="k")
    bill["first_sent_at"] = (datetime.now(UTC) - timedelta(days_ago)).isoformat()
    for _ in range(2):
        refusal = cluster.post("/v1/report", **bill, key="k", final=True)
        if refusal["status"] in ("conflict", "not_found"):
            cluster.post("/v1/record", **bill, key=f"record:{sha256(b'k').hexdigest()}")
    assert cluster.figures(workspace) == (used, 0)
