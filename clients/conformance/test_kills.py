"""Kills each client at random instants, and compares the bill with the work.

`KILL_ROUNDS` repeats that, and `pytest -s` shows what was lost.
"""

import os
import random
import signal
import time
from pathlib import Path

import pytest
from cluster import Cluster, eventually
from conftest import DRIVERS, Driver

ROUNDS = int(os.environ.get("KILL_ROUNDS", "1"))
# The promised second, and half of one for a crowded machine.
MOST_SECONDS_LOST = 1.5
# Longer than any loss that passes, even when cut to a third: extensions must not do the reporting.
TTL_MS = 6_000
# `spin` never lets its thread or event loop rest, and Node.js has no other on which to send.
WORKS = [(each, "stream") for each in DRIVERS]
WORKS += [(each, "spin") for each in DRIVERS if each != "typescript"]


def work_until_killed(
    driver: Driver, step: str, workspace: str, folder: Path, seconds: float
) -> list[tuple[float, int]]:
    """Gives the tokens that were done at each instant, as seconds before the kill."""
    scope = {"amounts": {"tokens": 100}, "ttl_ms": TTL_MS, "streams": True, "steps": [step]}
    driver.send("scope", workspace, **scope, gate=str(folder))
    eventually((work := folder / "work").exists)
    seen, kill_at = [(-float("inf"), 0)], time.monotonic() + seconds
    while time.monotonic() < kill_at:
        seen.append((time.monotonic(), work.stat().st_size))
        time.sleep(0.005)
    driver.signal(signal.SIGKILL)
    killed_at = time.monotonic()
    driver.stop()
    return [(killed_at - at, tokens) for at, tokens in seen] + [(0, work.stat().st_size)]


@pytest.mark.parametrize("round_", range(ROUNDS))
def test_a_killed_client_loses_at_most_its_last_second(
    cluster: Cluster, workspace: str, tmp_path: Path, round_: int
) -> None:
    timelines = {}
    for language, step in WORKS:
        name = f"{workspace} {language} {step}"
        cluster.put(name, "tokens", 10**6, "lifetime", "tokens")
        (folder := tmp_path / name).mkdir()
        # Any instant between two reports, after the first or after later ones.
        seconds = random.uniform(1.6, 3.6)
        timelines[name] = work_until_killed(Driver(language, cluster), step, name, folder, seconds)
    eventually(lambda: all(cluster.figures(name)[1] == 0 for name in timelines))
    for name, timeline in timelines.items():
        billed, done = cluster.figures(name)[0], timeline[-1][1]
        lost = max((ago for ago, tokens in timeline if tokens > billed), default=0)
        print(f"{name.removeprefix(workspace)}: billed {billed} of {done}, lost {lost:.2f} s")
        # A kill can fall between a token's count and its mark.
        assert billed <= done + 1, name
        assert lost <= MOST_SECONDS_LOST, name
