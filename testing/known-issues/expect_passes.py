"""Runs the cases in testing/fixed-faults, which show bugs that must stay fixed.

A case exits 0 if the product behaved rightly, 1 if it did not, and 2 if it could not be set up.
Some need root, gcc, nginx or glibc's German messages, and the longest takes 15 minutes.
"""

import argparse
import sys

from case_runner import ROOT, Run, names_in, run_all

FIXED = ROOT / "testing/fixed-faults"


def passes(name: str, run: Run) -> bool:
    if run.returncode == 0:
        print(f"{name}: passed: {run.stdout.strip().splitlines()[-1]}", flush=True)
    else:
        print(f"{name}: FAILED, exit {run.returncode}\n{run.stdout}{run.stderr}", flush=True)
    return run.returncode == 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases to run; by default all")
    sys.exit(run_all(FIXED, parser.parse_args().names or sorted(names_in(FIXED)), passes))
