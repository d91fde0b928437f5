"""One recording: back up under load and faults, lose a majority, salvage, and restore."""

import contextlib
import itertools
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import history
from ..history import Fault
from ..record.caller import PATIENCE_SECONDS, Caller, Journal
from ..record.cluster import Cluster, free_ports, stop
from ..record.faults import FAULTS, Faults
from ..record.session import Settings
from .jobs import jobs_of
from .load import SHORT_TTL_MS, WORKSPACES, Load, put_limits
from .restores import Restores
from .runs import Copy, Runs

_CALLERS = 8
_HARMS = (Runs.plain, Runs.interrupted, Runs.damaged_keys, Runs.damaged_manifest, Runs.afresh)


def record(settings: Settings, restores: int) -> Path:
    """Returns the history file."""
    folder, file = settings.folder, settings.folder / "history.jsonl"
    with contextlib.closing(Journal(folder / "main.part")) as journal:
        first = Cluster(settings.launcher, folder / "cluster", settings.nodes, settings.port)
        with contextlib.closing(first):
            source = _Source(settings, first, journal)
            source.run()
        ended = int(time.time())
        minutes: list[float] = [*range(source.began, ended, 60), ended]
        time.sleep(SHORT_TTL_MS / 1000)  # So that no hold expires between two reads.
        jobs = list(jobs_of(source.load.answered).values())
        restorer = Restores(settings, journal, jobs, minutes)
        for copy, work, twice in _plan(source.runs.copies, settings.seed)[:restores]:
            restorer.restore(copy, work, twice)
    history.join([folder / "main.part"], file)
    return file


def _plan(copies: list[Copy], seed: int) -> list[tuple[Copy, str | None, bool]]:
    """Which copy, with which work, and whether twice; the most telling come first."""
    wanted = (
        ("continuous", None, False),
        ("interrupted", "jsonl", False),
        ("clock_days_ahead", None, False),
        ("salvage", "jsonl", False),
        ("salvage", None, False),
        ("damaged_keys", None, True),
        ("damaged_manifest", "csv", False),
        ("interrupted", None, False),
    )
    shuffled = random.Random(seed).sample(copies, len(copies))
    plan = [
        (copy, work, twice)
        for kind, work, twice in wanted
        for copy in [copy for copy in shuffled if copy.kind == kind][:1]
    ]
    return plan + [(copy, None, False) for copy in shuffled]


class _Source:
    def __init__(self, settings: Settings, cluster: Cluster, journal: Journal) -> None:
        self._settings = settings
        self._cluster = cluster
        self._journal = journal
        self._dice = random.Random(settings.seed)
        self._caller = caller = Caller([node.address for node in cluster.nodes], journal)
        self._faults = Faults(settings.seed, cluster, caller, WORKSPACES)
        self._healed = threading.Event()
        self.began = int(time.time())
        self.load = Load(settings.seed, caller)
        folder = settings.folder / "backup"
        self.runs = Runs(settings.seed, settings.launcher, folder, caller, journal)

    def run(self) -> None:
        put_limits(self._caller, self.began + 15)  # So that even a short run sees a period end.
        with ThreadPoolExecutor(_CALLERS + 2) as threads:
            callers = [threads.submit(self.load.call, thread) for thread in range(_CALLERS)]
            callers.append(threads.submit(self.load.grant))
            try:
                backups = threads.submit(self._back_up_until_healed)
                self._strike_for_long()
                self._healed.set()
                backups.result()
                self._back_up_in_peace()
                # It misses the last calls, so what survives is behind what was acknowledged.
                survivor = self._dice.choice(self._cluster.nodes)
                stop([survivor])
                time.sleep(3)
            finally:
                self._healed.set()
                self.load.done.set()
            for caller in callers:
                caller.result()
        others = [node for node in self._cluster.nodes if node is not survivor]
        lost = self._dice.sample(others, self._settings.nodes // 2 + 1)
        stop(lost)
        for node in lost:
            shutil.rmtree(node.data)
        survivor.start()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self._caller.send("ready", {}, node=survivor.address).code is None:
            if time.monotonic() > deadline:
                break
            time.sleep(0.3)
        self.runs.salvage([node.address for node in self._cluster.nodes if node not in lost])

    def _strike_for_long(self) -> None:
        deck = self._settings.faults
        self._faults.copy_disk()
        for name in itertools.cycle(["split", *self._dice.sample(deck, len(deck))]):
            if time.time() > self.began + self._settings.seconds:
                return
            began, target = time.time(), FAULTS[name](self._faults)
            self._cluster.await_health(self._caller)
            self._journal.write(Fault(name, target, began, time.time()))
            print(f"{began - self.began:5.0f} s  {name} {target}", flush=True)
            time.sleep(self._dice.uniform(0.2, 1.5))

    def _back_up_until_healed(self) -> None:
        self.runs.plain()
        for harm in itertools.cycle(_HARMS[1:] + _HARMS[:1]):
            harm(self.runs)
            if self._healed.is_set():
                return

    def _back_up_in_peace(self) -> None:
        """With no fault to excuse them, these have to succeed."""
        self.runs.damaged_manifest(quiet=True)
        self.runs.afresh(quiet=True)
        self.runs.damaged_keys(quiet=True)
        port = self._settings.port
        self.runs.continuous(port + 3 * self._settings.nodes + 1 if port else free_ports(1))
        self.runs.clock_days_ahead()
        self._cluster.await_health(self._caller)
