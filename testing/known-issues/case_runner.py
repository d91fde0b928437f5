"""Runs cases on real processes, several at once, each on its own ports."""

import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CASES = Path(__file__).resolve().parent / "cases"
FIRST_PORT, PORTS_EACH, CORES_EACH = 26_000, 60, 4
LONGEST_SECONDS = 1_200

Run = subprocess.CompletedProcess[str]


def names_in(folder: Path) -> set[str]:
    """Files with no hyphen in their name are common code."""
    return {path.stem for path in folder.glob("*-*.py")}


def run_all(folder: Path, names: list[str], judge: Callable[[str, Run], bool]) -> int:
    """Returns the exit code, which is 0 if `judge` accepts every run."""
    if unknown := set(names) - names_in(folder):
        print(f"No case is named {', '.join(sorted(unknown))}.", file=sys.stderr)
        return 2

    def is_accepted(index: int, name: str) -> bool:
        port = int(os.environ.get("PORT", FIRST_PORT)) + PORTS_EACH * index
        run = subprocess.run(
            ["timeout", str(LONGEST_SECONDS), sys.executable, "-B", folder / f"{name}.py"],
            cwd=ROOT,
            env=os.environ | {"PORT": str(port), "PYTHONPATH": str(CASES)},
            capture_output=True,
            text=True,
        )
        return judge(name, run)

    subprocess.run([ROOT / "tallyhall", "--version"], check=True)
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // CORES_EACH)) as pool:
        return 0 if all(list(pool.map(is_accepted, range(len(names)), names))) else 1
