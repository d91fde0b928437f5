"""Runs a workload, and judges whether all its calls were decided."""

import json

from harness import PORT, SCRATCH, prepare, require, tallyhall, verdict


def all_are_decided(workload, group, *options):
    prepare()
    report = SCRATCH / "report.json"
    places = ("--port", PORT, "--dir", SCRATCH / "nodes", "--report", report)
    run = tallyhall("bench", f"workloads/{workload}.json", "--allow-undecided", *places, *options)
    require(run.returncode == 0, (run.stdout + run.stderr)[-2000:])
    figures = json.loads(report.read_text())["groups"][group]
    verdict(f"{figures['decided']} decided, {figures['undecided']} undecided", figures["undecided"])
