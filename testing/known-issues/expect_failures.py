"""Runs the cases that show open bugs, on real processes. Each is expected to fail.

A case exits 1 while its bug is there, 0 if it did not show, and 2 if it could not be set up.
Files with no hyphen in their name are common code.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CASES = Path(__file__).resolve().parent / "cases"
FIRST_PORT, PORTS_EACH, CORES_EACH = 26_000, 60, 4
LONGEST_SECONDS = 1_200

# The rest take up to 15 minutes each, or need a quiet machine.
QUICK = ["old-folders-of-moved-cluster"]
# These do not show in every run.
RACES = {
    "slow-peer-election",
    "starved-follower-stalls-range",
    "vouch-drops-records-that-waited-on-disk",
}


def listed_in_the_readme() -> set[str]:
    page = (ROOT / "README.md").read_text()
    return set(re.findall(r"known-issues/cases/([\w-]+)\.py", page))


def fails_as_expected(index: int, name: str) -> bool:
    port = int(os.environ.get("PORT", FIRST_PORT)) + PORTS_EACH * index
    run = subprocess.run(
        ["timeout", str(LONGEST_SECONDS), sys.executable, "-B", CASES / f"{name}.py"],
        cwd=ROOT,
        env=os.environ | {"PORT": str(port)},
        capture_output=True,
        text=True,
    )
    # An exception also exits 1.
    crashed = "Traceback (most recent call last)" in run.stderr
    if run.returncode == 1 and not crashed:
        print(f"{name}: failed as expected: {run.stdout.strip().splitlines()[-1]}", flush=True)
        return True
    if run.returncode == 0:
        advice = "it is a race" if name in RACES else "if it is fixed, delete its case and its line"
        print(f"{name}: PASSED; {advice}", flush=True)
        return name in RACES
    print(f"{name}: ERROR, exit {run.returncode}\n{run.stdout}{run.stderr}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases to run; by default the quick ones")
    parser.add_argument("--all", action="store_true", help="run every case")
    arguments = parser.parse_args()

    cases = {path.stem for path in CASES.glob("*-*.py")}
    if unmatched := cases ^ listed_in_the_readme():
        print("The README's known issues and the cases differ in:", *sorted(unmatched))
        return 1
    names = sorted(cases) if arguments.all else arguments.names or QUICK
    if unknown := set(names) - cases:
        parser.error(f"no case is named {', '.join(sorted(unknown))}")
    subprocess.run([ROOT / "tallyhall", "--version"], check=True)
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // CORES_EACH)) as pool:
        return 0 if all(list(pool.map(fails_as_expected, range(len(names)), names))) else 1


if __name__ == "__main__":
    sys.exit(main())
