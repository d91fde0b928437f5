"""Runs the scenarios of bench/size on stores that are made only once. See journal/closed-files.md.

Usage: closed-files.py prepare|run SCENARIO KEYS HOURS PORT FOLDER LAUNCHER
`expiry` needs a build with early-expiry.patch, or it would wait for a day.
"""

import argparse
import contextlib
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "bench/size"))
import scenarios
from rig import Rig, Traffic, say

HOUR_MS = 3_600_000
step, scenario, keys, hours, port, folder, launcher = sys.argv[1:]
made = Path(folder).absolute()
nodes = 3 if scenario in ("rebuild", "split") else 1
workspaces = 1 if scenario == "split" else scenarios.WORKSPACES


def flags(retention: int) -> list[str]:
    return [f"--retention-hours={retention}", "--index-memory-mb=8000"]


class Prepared(Rig):
    """Leaves out the steps of a scenario that made the store."""

    def found(self, count: int) -> None:
        self.founders = count

    def put_limits(self, workspaces: int) -> None:
        pass

    def split(self, workspace: str, ways: int) -> None:
        if ways > 1:
            super().split(workspace, ways)

    def add_history(self, keys: int, hours: int, workspaces: int) -> str:
        self.evict()
        self.start(range(nodes))
        self.await_ready()
        return (made / "history").read_text()


def prepare(rig: Rig) -> None:
    rig.found(nodes)
    rig.put_limits(workspaces)
    for name in {"rebuild": [f"empty{i}" for i in range(14)], "split": ["w0"]}.get(scenario, []):
        rig.split(name, 1)
    if scenario == "expiry":
        rig.stop()
        start = (int(time.time() * 1000) // (3 * HOUR_MS) - 10) * 3 * HOUR_MS
        window = f"{start},{start + 3 * HOUR_MS - 1},{int(float(keys))},{workspaces}"
        rig.spawn("keybench", "history", rig.data(0), window).wait()
        rig.start([0])
        rig.await_ready()
    count = 10**7 if scenario == "expiry" else int(float(keys))
    (made / "history").write_text(rig.add_history(count, int(hours), workspaces))
    rig.stop()


def expiry(rig: Rig, options: argparse.Namespace) -> None:
    rig.found(1)
    with Traffic(rig, rig.add_history(0, 0, 0), options.rate, options.resends) as traffic:
        while rig.figures()["records"] > float(keys):
            before = traffic.waits_since(time.time() - 10)
            traffic.run_for(1)
        began = time.time() - 1
        say("the last ten seconds:", before)
        while sum(f.stat().st_size for f in rig.data(0).iterdir()) > 1e9 or time.time() < began + 5:
            traffic.run_for(1)
        say(f"deleted in {time.time() - began:.0f} s;", traffic.waits_since(began))


def link_or_copy(source: str, target: str) -> None:
    (os.link if Path(source).name.startswith("records-") else shutil.copy)(source, target)


if step == "prepare":
    made.mkdir(parents=True)
    retention = 47 if scenario == "expiry" else int(hours)
    with contextlib.closing(Rig(Path(launcher), made, int(port), flags(retention))) as first:
        prepare(first)
else:
    with tempfile.TemporaryDirectory(dir=made.parent) as copy:
        # Deleting a link would free nothing.
        copier = shutil.copy if scenario == "expiry" else link_or_copy
        shutil.copytree(made, copy, copy_function=copier, dirs_exist_ok=True)
        for path in Path(copy).glob("node*/records-*"):
            with path.open("rb") as file:
                os.fsync(file.fileno())
        rate = int(os.environ.get("RATE", 24_000 if scenario == "split" else 30_000))
        chosen = argparse.Namespace(keys=0, hours=0, runs=1, rate=rate, resends=100)
        again = Prepared(Path(launcher), Path(copy), int(port), flags(int(hours)))
        again.cores_per_node = int(os.environ.get("NODE_CORES", 4))
        with contextlib.closing(again):
            (expiry if scenario == "expiry" else getattr(scenarios, scenario))(again, chosen)
