"""Starts this release on each earlier one's data while callers send, and counts what they got.

It makes only calls that the first release had, so it cannot use the history check's rules.
"""

import argparse
import contextlib
import itertools
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .history import Json
from .record.caller import Caller, Journal
from .record.cluster import Cluster, NotRecovered, stop

_WORKSPACES = [f"customer{number}" for number in range(24)]
_CALLERS = 12
_FEWEST_REPLICATED = 3
# From this release on, a small cluster knows that it has never grown.
_FIRST_WITH_INIT = "0.6.0"
_LAUNCHER = Path(__file__).parents[3] / "tallyhall"


def _charges(key: str) -> list[Json]:
    return [
        {"op": "charge", "workspace": workspace, "key": key, "amounts": {"t": 1}}
        for workspace in _WORKSPACES
    ]


def _count(answers: list[Json], **expected: object) -> int:
    return sum(expected.items() <= answer.items() for answer in answers)


def _fill(caller: Caller) -> None:
    for workspace in _WORKSPACES:
        limit = {"workspace": workspace, "name": "t", "limit": 10**12, "period": "lifetime"}
        caller.insist("put", limit | {"key": "first put"})
    caller.insist_on_each(_charges("before"))
    for workspace in _WORKSPACES[:8]:
        caller.insist("admin/split", {"workspace": workspace, "ways": 2}, first_timeout=30)


def _send(caller: Caller, name: int, done: threading.Event) -> int:
    """How many charges were allowed. Each is resent until it is decided."""
    turns = itertools.takewhile(lambda _: not done.is_set(), itertools.count())
    batches = (caller.insist_on_each(_charges(f"{name}.{turn}")) for turn in turns)
    return sum(_count(answers, status="allowed") for answers in batches)


def _init_existing(cluster: Cluster) -> None:
    for node in cluster.nodes:
        command = [str(_LAUNCHER), "init", "--existing", f"--url=http://{node.address}"]
        command.append("--timeout=60")
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if run.returncode != 0:
            raise NotRecovered(run.stderr)


def _reopen(cluster: Cluster, caller: Caller, *, needs_init: bool) -> int:
    """One node is killed and the others stop cleanly, so that both kinds of folder are opened."""
    _fill(caller)
    stop(cluster.nodes[:1])
    stop(cluster.nodes[1:], signal.SIGTERM)
    done = threading.Event()
    with ThreadPoolExecutor(_CALLERS) as callers:
        counts = [callers.submit(_send, caller, name, done) for name in range(_CALLERS)]
        try:
            for node in cluster.nodes:
                arguments = node.command[node.command.index("node") :]
                node.command = [str(_LAUNCHER), *arguments, "--warm-up-seconds=0"]
                node.start()
            if needs_init:
                _init_existing(cluster)
            cluster.await_health(caller)
            time.sleep(2)
        finally:
            done.set()
    cluster.await_health(caller)
    allowed = sum(count.result() for count in counts)
    replayed = _count(caller.insist_on_each(_charges("before")), status="allowed", replayed=True)
    reads = (caller.insist("usage", {"workspace": workspace}) for workspace in _WORKSPACES)
    used = sum(read.answer["usage"][0]["used"] for read in reads)
    if not allowed or replayed != len(_WORKSPACES) or used != allowed + replayed:
        raise NotRecovered(f"{replayed} earlier keys replay, {allowed} were allowed, {used} used")
    return allowed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", type=Path, nargs="+", help="of earlier releases")
    parser.add_argument("--port", type=int, help="the first of 9 ports (any that are free)")
    options, _ = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    threes = [(launcher, _FEWEST_REPLICATED) for launcher in options.launchers]
    small = itertools.product(options.launchers[-2:], (2, 1))
    for launcher, size in [*threes, (options.launchers[0], 2), *small]:
        needs_init = size < _FEWEST_REPLICATED and launcher.parents[1].name < _FIRST_WITH_INIT
        release = f"{launcher.parents[1].name} on {size} nodes"
        folder = Path(tempfile.mkdtemp(prefix="reopen-"))
        with (
            contextlib.closing(
                Cluster(launcher, folder / "cluster", size, options.port, plain=True)
            ) as cluster,
            contextlib.closing(Journal(folder / "history.jsonl")) as journal,
        ):
            try:
                caller = Caller([node.address for node in cluster.nodes], journal)
                allowed = _reopen(cluster, caller, needs_init=needs_init)
            except NotRecovered as problem:
                print(f"FAILED on the data of {release}: {problem}; see {folder}")
                return 1
        print(f"Opened the data of {release}; {allowed} charges each counted once", flush=True)
        shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
