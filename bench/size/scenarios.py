"""Measures real nodes that start with many keys. A key takes 26 bytes of disk on each node."""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rig import RAMP_SECONDS, Rig, Traffic, say

WORKSPACES = 600
FLOODS = (40_000, 150_000)
PROBE_FILE_MB = 64


def decide(rig: Rig, options: argparse.Namespace) -> None:
    """One node: what a decision costs beside the history."""
    rig.found(1)
    rig.put_limits(WORKSPACES)
    history = rig.add_history(options.keys, options.hours, WORKSPACES)
    with Traffic(rig, history, options.rate, options.resends) as traffic:
        traffic.run_for(RAMP_SECONDS + 10)
        began, before = time.time(), rig.figures()
        run_uncached(rig, traffic, 25)
        after, calls = rig.figures(), (time.time() - began) * (options.rate + options.resends)
        say(rig.describe(0))
        say(
            f"{1e6 * (after['cpu'] - before['cpu']) / calls:.1f} us a call;",
            f"{(after['record_reads_total'] - before['record_reads_total']) / calls:.4f} reads;",
            traffic.waits_since(began),
        )


def flood(rig: Rig, options: argparse.Namespace) -> None:
    """One node: new keys alone, and while another client resends old ones of their workspaces."""
    rig.found(1)
    rig.put_limits(WORKSPACES)
    history = rig.add_history(options.keys, options.hours, WORKSPACES)
    with Traffic(rig, history, options.rate, options.resends) as traffic:
        run_uncached(rig, traffic, RAMP_SECONDS + 10)
        say("alone:", traffic.waits_since(time.time() - 8))
        for offered in FLOODS:
            with Traffic(rig, history, 0, offered, "--open=30000") as resends:
                run_uncached(rig, traffic, RAMP_SECONDS + 8)
                began = time.time() - 8
                served = resends.replays_since(began)
                say(f"beside {offered} resends, {served:.0f} served:", traffic.waits_since(began))


def run_uncached(rig: Rig, traffic: Traffic, seconds: int) -> None:
    for _ in range(seconds):
        rig.evict()
        traffic.run_for(1)


def rebuild(rig: Rig, options: argparse.Namespace) -> None:
    """Three nodes: one returns empty, under load."""
    rig.found(3)
    rig.put_limits(WORKSPACES)
    for i in range(14):  # That gives about the 40 ranges of a fleet's node.
        rig.split(f"empty{i}", 1)
    history = rig.add_history(options.keys, options.hours, WORKSPACES)
    with Traffic(rig, history, options.rate, options.resends) as traffic:
        traffic.run_for(RAMP_SECONDS)
        for _ in range(options.runs):
            rebuild_once(rig, traffic)


def rebuild_once(rig: Rig, traffic: Traffic) -> None:
    disk = disk_rate(rig.root, rig.figures(2)["record_bytes"] / 1e6)
    traffic.run_for(12)
    usual = traffic.waits_since(time.time() - 8)
    rig.evict()
    with rig.losing(2):
        rig.start([2])
        began = time.time()
        while not rig.is_ready(2):
            time.sleep(0.2)
        took, stored = time.time() - began, rig.figures(2)["record_bytes"]
        say(
            f"rebuilt in {took:.1f} s, {stored / took / 1e6:.0f} MB/s of the disk's {disk:.0f};",
            f"{traffic.waits_since(began)}; before: {usual}",
        )


def split(rig: Rig, options: argparse.Namespace) -> None:
    """Six nodes: one workspace's range is split 32 ways, under load."""
    rig.found(3)
    rig.put_limits(1)
    rig.split("w0", 1)
    history = rig.add_history(options.keys, options.hours, 1)
    rig.start([3, 4, 5])
    rig.await_ready()
    with Traffic(rig, history, options.rate, options.resends) as traffic:
        traffic.run_for(RAMP_SECONDS + 15)
        began, leaders = time.time(), set[str]()
        rig.split("w0", 32)
        while len(leaders) < 6 and time.time() < began + 300:
            ranges = rig.call("GET", "/v1/admin/ranges?workspace=w0")["ranges"]
            leaders = {each["leader"] for each in ranges if each.get("leader")}
            time.sleep(0.5)
        say(*map(rig.describe, rig.nodes))
        took = time.time() - began
        say(f"led by {len(leaders)} nodes after {took:.1f} s;", traffic.waits_since(began))


def backup(rig: Rig, options: argparse.Namespace) -> None:
    """Three nodes: a split workspace is backed up under load, and restored into --nodes."""
    rig.found(3)
    rig.put_limits(1)
    rig.split("w0", 32)
    history = rig.add_history(options.keys, options.hours, 1)
    with Traffic(rig, history, options.rate, options.resends) as traffic:
        traffic.run_for(RAMP_SECONDS)
        for _ in range(options.runs):
            back_up_once(rig, traffic, options.parts)
    timed(rig, "backup", options.parts)
    for nodes in options.nodes:
        restore_into(nodes, rig, history, options)


def back_up_once(rig: Rig, traffic: Traffic, parts: int) -> None:
    shutil.rmtree(rig.root / "backup", ignore_errors=True)
    disk = disk_rate(rig.root, rig.figures(0)["record_bytes"] / 1e6)
    traffic.run_for(8)
    usual, began = traffic.waits_since(time.time() - 5), time.time()
    took, results = timed(rig, "backup", parts)
    rate = sum(each["copied_bytes"] for each in results) / took / 1e6
    say(
        f"whole backup: {rate:.0f} MB/s of the disk's {disk:.0f};",
        f"{traffic.waits_since(began)}; before: {usual}",
    )


def restore_into(nodes: int, rig: Rig, history: str, options: argparse.Namespace) -> None:
    rig.destroy(rig.nodes)
    rig.found(nodes)
    took, _ = timed(rig, "restore", options.parts)
    with Traffic(rig, history, 0, 5000) as traffic:
        traffic.run_for(6)
    stored = [round(rig.figures(node)["record_bytes"] / 1e6) for node in rig.nodes]
    rig.destroy(rig.nodes)
    disk = disk_rate(rig.root, sum(stored))
    say(
        f"restore into {nodes}: {options.keys / took / 1e6:.2f} million keys/s; MB {stored};",
        f"{sum(stored) / took:.0f} MB/s of the disk's {disk:.0f}",
    )


def double(rig: Rig, options: argparse.Namespace) -> None:
    """Three nodes with 4 MB of index each are filled, and again once three more have joined."""
    rig.flags = ["--index-memory-mb=4"]
    rig.found(3)
    rig.put_limits(24)
    first = fill(rig, options.rate)
    rig.start([3, 4, 5])
    time.sleep(45)
    more = fill(rig, options.rate)
    say(*map(rig.describe, rig.nodes))
    say(f"three nodes took {first} keys, and six {(first + more) / first:.2f} times as many")


def fill(rig: Rig, rate: int) -> int:
    """Charges new keys until a second's worth has been refused, and counts the others."""
    with Traffic(rig, "0,1,256,24", rate, 0) as traffic:
        traffic.run_for(1)
        while traffic.undecided() < rate:
            traffic.run_for(1)
        return traffic.answered() - traffic.undecided()


def timed(rig: Rig, command: str, parts: int) -> tuple[float, list[dict[str, Any]]]:
    rig.evict()
    began, nodes, own = time.time(), rig.figures()["cpu"], sum(os.times()[2:4])
    url = f"--url=http://127.0.0.1:{rig.port}"
    words = (command, rig.root / "backup", url, "--json")
    each = [[f"--part={i + 1}/{parts}"] for i in range(parts)] if parts > 1 else [[]]
    with (rig.root / "command.log").open("w") as log:
        processes = [
            rig.spawn(*words, *flags, stdout=subprocess.PIPE, stderr=log) for flags in each
        ]
    outs = [process.communicate()[0] for process in processes]
    if any(process.returncode for process in processes):
        raise RuntimeError((rig.root / "command.log").read_text()[-2000:] + "".join(outs))
    took = time.time() - began
    nodes, own = rig.figures()["cpu"] - nodes, sum(os.times()[2:4]) - own
    say(f"{command} took {took:.1f} s; CPU of the nodes {nodes:.0f} s, of the command {own:.0f} s")
    return took, [json.loads(out) for out in outs]


def disk_rate(root: Path, megabytes: float) -> float:
    """In MB/s. A disk may take its first gigabytes far faster, so this writes as much as a job."""
    block = os.urandom(1_000_000)
    with tempfile.TemporaryDirectory(dir=root) as folder:

        def write(number: int) -> None:
            with Path(folder, str(number)).open("wb", buffering=0) as file:
                file.writelines([block] * PROBE_FILE_MB)
                os.fsync(file.fileno())

        write(-1)  # Its sync frees what was just deleted.
        began, files = time.time(), math.ceil(megabytes / PROBE_FILE_MB)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write, range(files)))
        return files * PROBE_FILE_MB / (time.time() - began)


def main() -> None:
    scenarios = {each.__name__: each for each in (decide, flood, rebuild, split, backup, double)}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=" ".join(f"{name}: {each.__doc__}" for name, each in scenarios.items()),
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("scenario", choices=scenarios)
    add("--keys", type=lambda text: int(float(text)), default="60e6", help="in the history")
    add("--hours", type=int, default=24, help="the retention, which the history fills")
    add("--rate", type=int, default=30_000, help="new keys a second")
    add("--resends", type=int, default=100, help="old keys a second")
    add("--runs", type=int, default=3, help="of a rebuild or a backup")
    add("--nodes", type=int, nargs="+", default=[3], help="sizes of cluster to restore into")
    add("--parts", type=int, default=1, help="commands that back up and restore together")
    add("--cores", type=int, default=0, help="of its own for each node")
    add("--port", type=int, default=7400, help="the first of 60")
    add("--in", dest="parent", default=".", help="where to make, and then delete, the data")
    add("--tallyhall", default=Path(__file__).parents[2] / "tallyhall", help="the launcher")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    launcher = Path(options.tallyhall).absolute()
    subprocess.run([launcher, "--version"], check=True)
    flags = [f"--retention-hours={options.hours}", "--index-memory-mb=8000"]
    with tempfile.TemporaryDirectory(prefix="keybench-", dir=options.parent) as folder:
        root = Path(folder).absolute()
        with contextlib.closing(Rig(launcher, root, options.port, flags)) as rig:
            rig.cores_per_node = options.cores
            scenarios[options.scenario](rig, options)


if __name__ == "__main__":
    main()
