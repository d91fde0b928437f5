"""Runs the cases that show open bugs, on real processes. Each is expected to fail.

A case exits 1 while its bug is there, 0 if it did not show, and 2 if it could not be set up.
"""

import argparse
import re
import sys

from case_runner import CASES, ROOT, Run, names_in, run_all

# These do not show in every run.
RACES = {
    "graceful-jvm-exit-passes-a-hard-limit",
}


def listed_in_the_manual() -> set[str]:
    page = (ROOT / "README.md").read_text()
    return set(re.findall(r"known-issues/cases/([\w-]+)\.py", page))


def fails_as_expected(name: str, run: Run) -> bool:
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
    parser.add_argument(
        "names", nargs="*", help="cases to run; with none, only their list is checked"
    )
    parser.add_argument("--all", action="store_true", help="run every case")
    arguments = parser.parse_args()

    cases = names_in(CASES)
    if unmatched := cases ^ listed_in_the_manual():
        print("The known issues and the cases differ in:", *sorted(unmatched))
        return 1
    names = sorted(cases) if arguments.all else arguments.names
    return run_all(CASES, names, fails_as_expected)


if __name__ == "__main__":
    sys.exit(main())
