"""Runs workloads/variants/wandering.json, and sets its waits beside the ranges and merges of each second.

python3 experiments/merges.py MERGE_AFTER_SECONDS PORT [OPTIONS OF BENCH...]
"""

import itertools
import json
import re
import statistics
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

NODES = 6
COOLED_S = 110


def get(port: int, path: str) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=5) as answer:
        return str(answer.read().decode())


def sample(port: int) -> tuple[int, int]:
    """The cluster's ranges, and its merges so far."""
    metrics = "".join(get(port + node, "/metrics") for node in range(NODES))
    merges = re.findall(r"^tallyhall_range_merges_total (\S+)", metrics, re.MULTILINE)
    return json.loads(get(port, "/v1/admin/status"))["ranges"], int(
        sum(map(float, merges))
    )


def describe(waits: list[float]) -> str:
    return (
        f"{len(waits)} s, median {statistics.median(waits):.1f}, worst {max(waits):.1f}"
        if waits
        else "none"
    )


def main(folder: Path) -> int:
    after, port, *options = sys.argv[1:]
    report = folder / "report.json"
    command = [
        "./tallyhall",
        "bench",
        "workloads/variants/wandering.json",
        "--port",
        port,
        "--report",
        str(report),
    ]
    command += [f"--node-option=--merge-after-seconds={after}", *options]
    samples: dict[int, tuple[int, int]] = {}
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        for line in bench.stdout or []:
            print(line, end="", file=sys.stderr)
            if second := re.match(r"\s*(\d+) +steady ", line):
                try:
                    # A second is printed just after its end.
                    samples[int(second[1]) + 1] = sample(int(port))
                except OSError as error:
                    print(f"no sample: {error}", file=sys.stderr)
    result = json.loads(report.read_text())
    p99 = result["groups"]["steady"]["p99_ms_by_second"]
    seconds = [second for second in sorted(samples) if second < len(p99)]
    ranges = [samples[second][0] for second in seconds]
    merging: set[int] = set()
    for before, now in itertools.pairwise(seconds):
        if samples[now][1] > samples[before][1]:
            merging.update(range(before, now + 1))
    cooled = range(COOLED_S, len(p99))
    print(
        f"after {after} s: ranges {ranges[0]} fresh, {max(ranges)} most, {ranges[-1]} last;",
        f"{samples[seconds[-1]][1]} merges, until {max(merging, default=0)} s; violations {result['violations']};",
        f"p99 ms once cooled, with merges: {describe([p99[s] for s in cooled if s in merging])};",
        f"without: {describe([p99[s] for s in cooled if s not in merging])}",
    )
    return bench.returncode


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(main(Path(scratch)))
