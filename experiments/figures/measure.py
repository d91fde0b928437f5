"""Runs the named cases of docs/performance.md in the current checkout, and prints a line for each."""

import json
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

FAULTS = [
    {"at_s": 16, "do": "pause", "server": "leader:quillbyte", "for_s": 1},
    {"at_s": 24, "do": "kill", "server": "leader:quillbyte"},
]
ONE_LIMIT = "variants/one-limit.json --nodes 3 --warmup 8 --duration 13"
CASES = {
    "hot-split": "hot-split.json --nodes 8",
    "retry-storm": "retry-storm.json --nodes 8 --duration 36",
    "last-drop": "last-drop.json --nodes 8 --duration 40",
    "long-holds": "long-holds.json --nodes 8 --scale 2",
    "faults": "hot-split.json --nodes 8 --duration 32 --set groups.quillbyte.history=0"
    f" --set groups.quillbyte.limits.0.shards=32 --set 'events={json.dumps(FAULTS)}'",
    "light": "peer-fleet.json --nodes 3 --scale 0.02 --warmup 12 --duration 17 --threads 2"
    " --set groups.fleet.client.callers=16 --set groups.fleet.count=100"
    " --node-option=--warm-up-seconds=0",
    "http": f"{ONE_LIMIT} --protocol http --set groups.hot.client.in_flight=1024",
    "batches": f"{ONE_LIMIT} --protocol http_batch --set groups.hot.client.in_flight=12000"
    " --set groups.hot.client.callers=24 --threads 8",
}


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def describe_group(group: dict[str, Any], warmup: int) -> str:
    seconds = group["p99_ms_by_second"]
    worst = group["worst_second_p99_ms"]
    text = (
        f"p50 {group['p50_ms']} p99 {group['p99_ms']} usual {statistics.median(seconds[warmup:]):.1f}"
        f" worst {worst}@{seconds.index(max(seconds[warmup:]), warmup)} warm {max(seconds[:warmup])}"
        f" undecided {group['undecided']} wrong {group['wrong_denials']} busy {group.get('busy')}"
        f" unread {group['reads']['unanswered']}"
    )
    if spread := group.get("spread"):
        text += f" ranges {spread['ranges']} leaders {spread['leaders']}"
    for it in group.get("recoveries", []):
        text += f" [{it['event'][:5]} {it['worst_second_p99_ms']} {it.get('drained_after_end_s')}]"
    return text


def measure(case: str) -> None:
    stolen = stolen_seconds()
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "report.json")
        command = ["./tallyhall", "bench", *shlex.split("workloads/" + CASES[case]), f"--report={out}"]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        print(f"{case}: exit {run.returncode} stolen {stolen_seconds() - stolen:.0f}", end=" ")
        if not out.exists():
            print((run.stdout + run.stderr)[-300:])
            return
        report = json.loads(out.read_text())
    print(
        f"complete {report['complete']} violations {report['violations']} keys {report['audit']['keys']}",
        f"{report['decisions_per_s']}/s {report.get('cpu_us_per_decision')}us",
        f"lag {report['generator']['lag_p99_ms']}",
        *(reason[:100] for reason in report["skipped"][:2]),
    )
    for name, group in report["groups"].items():
        print("", name[:5], describe_group(group, int(report["warmup_s"])))


if __name__ == "__main__":
    for name in sys.argv[1:]:
        measure(name)
