"""Runs the drills that expect load to be spread, as the manual says to. Each should reach every
one of its steps in time. They need a quiet machine of 32 cores.
"""

import json
import subprocess

from harness import LAUNCHER, SCRATCH, require, verdict


def missed_steps(drill: str) -> list[str]:
    out = SCRATCH / f"{drill}.json"
    workload = f"workloads/drills/{drill}.json"
    subprocess.run([LAUNCHER, "bench", workload, "--report", out, "--dir", SCRATCH / drill])
    require(out.is_file(), f"{drill} wrote no report")
    report = json.loads(out.read_text())
    require(report["violations"] == 0, f"{drill} broke a promise, which is another bug")
    return report["skipped"]


missed = [drill for drill in ("hot", "split", "roll", "grow") if missed_steps(drill)]
verdict(f"drills that missed a step: {', '.join(missed) or 'none'}", missed)
