"""Replays seeds of the simulation whose faults have no smaller test. Each should pass. Any change
of the core may reshuffle them; journal/last-seeds.md has their build and causes.
"""

import subprocess

from harness import LAUNCHER, require, verdict

SEEDS = (66173594,)


def fails(seed: int) -> bool:
    run = subprocess.run([LAUNCHER, "simulate", f"--seed={seed}"], capture_output=True, text=True)
    failed = f"seed {seed} FAILED" in run.stdout + run.stderr
    require(failed or run.returncode == 0, f"seed {seed} did not run")
    return failed


failing = [str(seed) for seed in SEEDS if fails(seed)]
verdict(f"seeds that fail: {', '.join(failing) or 'none'}", failing)
