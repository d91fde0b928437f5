"""Samples a bench's processes from outside, and prints their threads' CPU in percent of a core."""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_SECONDS = 0.5
COMPILING_SECONDS = 10

# Nanoseconds so far, by process and kind of thread.
Usage = Counter[tuple[int, str]]


def descendants(pid: int) -> Iterator[int]:
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, listing.read_text().split()):
                yield child
                yield from descendants(child)


class Samples:
    def __init__(self, bench: int) -> None:
        self.bench = bench
        self.threads: dict[Path, tuple[int, str, int]] = {}
        self.taken: list[tuple[float, Usage]] = []

    def take(self) -> None:
        now = time.time()
        with suppress(OSError):
            for pid in (self.bench, *descendants(self.bench)):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    with suppress(OSError):
                        kind = re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
                        self.threads[task] = (
                            pid,
                            kind,
                            int((task / "schedstat").read_text().split()[0]),
                        )
        usage: Usage = Counter()
        for pid, kind, nanos in self.threads.values():
            usage[pid, kind] += nanos
        self.taken.append((now, usage))

    def by_kind(self, start: float, end: float, of_nodes: bool = True) -> dict[str, list[float]]:
        """Each kind's share in each process, the busiest first."""
        (began, before), (ended, after) = (
            min(self.taken, key=lambda s: abs(s[0] - at)) for at in (start, end)
        )
        shares: dict[str, list[float]] = {}
        for (pid, kind), nanos in (after - before).most_common():
            if (pid != self.bench) == of_nodes:
                shares.setdefault(kind, []).append(nanos / (ended - began) / 1e7)
        return shares


def show(title: str, shares: dict[str, list[float]]) -> None:
    totals = Counter({kind: round(sum(each)) for kind, each in shares.items()})
    print(
        f"{title}: all {totals.total()};",
        ", ".join(f"{kind} {n}" for kind, n in totals.most_common(9) if n),
    )


def show_split(samples: Samples, warm: float, split: float, end: float) -> None:
    before = samples.by_kind(warm, split - 1)
    leader, *followers = (round(share, 1) for share in before["decision"][:3])
    print(f"hot io {before['io'][0]:.1f}; hot decision {leader}; followers {followers}")
    show("before", before)
    after = samples.by_kind(split, split + COMPILING_SECONDS)
    print(f"compilers {sum(sum(each) for kind, each in after.items() if 'Compiler' in kind):.1f}")
    if end - split > COMPILING_SECONDS + 2:
        show("spread", samples.by_kind(split + COMPILING_SECONDS, end - 1))


def show_report(samples: Samples, report: dict[str, Any]) -> None:
    zero = datetime.fromisoformat(report["started_at"]).timestamp()
    warm, end = zero + report["warmup_s"], zero + report["duration_s"]
    splits = [
        zero + event["at_s"] for event in report["events"] if event["what"].startswith("split")
    ]
    if splits:
        show_split(samples, warm, splits[0], end)
    else:
        show("nodes", samples.by_kind(warm, end - 1))
    show("generator", samples.by_kind(warm, end - 1, of_nodes=False))
    for name, group in report["groups"].items():
        waits = (f"{key} {group[key]}" for key in ("p50_ms", "p99_ms", "worst_second_p99_ms"))
        print(name, *waits)
    print(f"{report['cpu_us_per_decision']} us a decision")


def main(tallyhall: str, *arguments: str) -> int:
    with tempfile.NamedTemporaryFile("r") as report:
        bench = subprocess.Popen([tallyhall, "bench", *arguments, "--report", report.name])
        samples = Samples(bench.pid)
        while bench.poll() is None:
            samples.take()
            time.sleep(SAMPLE_SECONDS)
        if text := Path(report.name).read_text():
            show_report(samples, json.loads(text))
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
