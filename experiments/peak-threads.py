"""Runs the yardstick's closed loop on Tallyhall, and says how full each kind of thread was.

Run it from a checkout in which `./tallyhall yardstick --help` has run, with `--seconds 5` or more.
For each trial it prints the result, and each kind's number of threads, summed and largest share of
a core, and time spent waiting for one, over the trial's last seconds.
"""

import collections
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

Sample = dict[tuple[int, str, str], tuple[int, int]]


def family(pid: int) -> list[int]:
    found = [pid]
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            found += family(int(child))
    return found


def sample(driver: int) -> Sample:
    times: Sample = {}
    for pid in family(driver):
        for task in Path(f"/proc/{pid}/task").iterdir():
            kind = re.sub(r"[-#\d ]+", "", (task / "comm").read_text().strip())
            ran, waited, _ = (task / "schedstat").read_text().split()
            times[pid, task.name, ("driver:" if pid == driver else "") + kind] = (int(ran), int(waited))
    return times


def describe(first: tuple[float, Sample], last: tuple[float, Sample]) -> str:
    percent = 1e-7 / (last[0] - first[0])
    kinds = collections.defaultdict(list)
    for thread, (ran, waited) in last[1].items():
        before = first[1].get(thread, (0, 0))
        kinds[thread[2]].append(((ran - before[0]) * percent, (waited - before[1]) * percent))
    words = []
    for kind, threads in sorted(kinds.items(), key=lambda it: -sum(ran for ran, _ in it[1])):
        shares = sorted((round(ran) for ran, _ in threads), reverse=True)
        if sum(shares) >= 15:
            each = ",".join(map(str, shares[:9]))
            words.append(f"{kind} {sum(shares)}[{each}]w{sum(waited for _, waited in threads):.0f}")
    return " ".join(words)


def main() -> None:
    root = Path.cwd()
    target = root / "bench/yardstick/target"
    driver = subprocess.Popen(
        [
            os.environ["JAVA_HOME"] + "/bin/java",
            *"-XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -Xmn1g".split(),
            *"--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow".split(),
            *os.environ.get("DRIVER_OPTS", "").split(),
            "-Dio.netty.leakDetection.level=disabled",
            f"-Dyardstick.root={root}",
            *["-cp", f"{target}/classes:{(target / 'classpath').read_text()}"],
            *"io.tallyhall.yardstick.Yardstick --systems tallyhall --rates 0".split(),
            *sys.argv[1:],
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    samples: list[tuple[float, Sample]] = []

    def watch() -> None:
        while driver.poll() is None:
            try:
                samples.append((time.monotonic(), sample(driver.pid)))
            except OSError:
                pass
            time.sleep(0.5)

    threading.Thread(target=watch, daemon=True).start()
    assert driver.stdout is not None
    for line in driver.stdout:
        if not line.strip():
            break
        callers = [it for it in samples if any(kind == "driver:poolthread" for _, _, kind in it[1])]
        print(" ".join(line.split()))
        print("  ", describe(callers[-8], callers[-2]), flush=True)
    sys.exit(driver.wait())


main()
