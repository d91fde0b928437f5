"""The runs behind journal/lanes.md, on 32 idle cores: measure.py RUN..., from a checkout's root.

A run is KIND or KIND,NAME=VALUE,... A name is one of the kind's own, or else a node's option.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

KINDS = {
    "single": {"load": "fleet", "nodes": "1", "cores": "12", "callers": "16"},
    "peak": {"load": "fleet", "callers": "16"},
    "median": {"load": "fleet", "callers": "16", "rate": "20000", "count": "100", "threads": "2"},
    "http": {"load": "fleet", "cores": "24", "count": "100", "callers": "8", "flight": "256"},
}
OWN = {"load", "nodes", "cores", "callers", "rate", "count", "threads", "flight", "warm", "jvm"}


def command(kind: str, given: dict[str, str]) -> list[str]:
    group = f"--set=groups.{given['load']}"
    callers, warm = int(given["callers"]), int(given.get("warm", "12"))
    words = ["./tallyhall", "bench", f"workloads/peer-{given['load']}.json", "--allow-undecided"]
    words += [f"--nodes={given.get('nodes', '3')}", f"--warmup={warm}", f"--duration={warm + 5}"]
    words += [f"{group}.client.callers={callers}", f"--threads={given.get('threads', callers)}"]
    if "rate" in given:
        words += [f"--scale={int(given['rate']) / 1e6}"]
    else:
        words += [f"{group}.client.in_flight={given.get('flight', 2048 * callers)}"]
    words += ["--protocol=http"] if kind == "http" else []
    words += [f"{group}.count={given['count']}"] if "count" in given else []
    words += [f"--launcher=taskset -c 0-{int(given['cores']) - 1}"] if "cores" in given else []
    words += [f"--jvm-option={option}" for option in given.get("jvm", "").split()]
    options = {"warm-up-seconds": "0"} | {k: v for k, v in given.items() if k not in OWN}
    return words + [f"--node-option=--{name}={value}" for name, value in options.items()]


def measure(run: str) -> str:
    kind, *pairs = run.split(",")
    given = KINDS[kind] | dict(pair.split("=", 1) for pair in pairs)
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        words = [*command(kind, given), f"--report={path}"]
        ended = subprocess.run(words, capture_output=True, text=True, check=False)
        if ended.returncode != 0:
            return f"FAILED {(ended.stdout + ended.stderr)[-300:]}"
        report = json.loads(path.read_text())
    waits = report["groups"][given["load"]]
    threads = " ".join(
        f"{name[:9]} {sum(t['running'][-5:]) // 5}+{sum(t['waiting'][-5:]) // 5}"
        for name, t in report["threads"]["node1"].items()
        if sum(t["running"][-5:]) > 75
    )
    return (
        f"{report['decisions_per_s']}/s p50 {waits['p50_ms']} p99 {waits['p99_ms']}"
        f" cpu {report['cpu_us_per_decision']} undecided {waits['undecided']} | {threads}"
    )


for each in sys.argv[1:]:
    print(each, measure(each), flush=True)
