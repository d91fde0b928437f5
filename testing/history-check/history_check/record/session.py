"""One recording: start a cluster, load it, strike it, heal it, and ask it for everything."""

import contextlib
import multiprocessing
import random
import re
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from .. import history
from ..history import Fault, Json, instant
from .abandoner import Abandoner
from .caller import Caller, Journal
from .closing import close, invoice, keys_of
from .cluster import Cluster, NotRecovered
from .customer import Customer
from .faults import FAULTS, Faults
from .steward import Steward
from .upgrade import Upgrade
from .workspaces import CONTESTED, LONGEST_TTL_MS, WORKSPACES

_THREADS = 8
_SPAWN = multiprocessing.get_context("spawn")
_FALLING_ASLEEP_SECONDS = 2


@dataclass(frozen=True)
class Settings:
    launcher: Path
    folder: Path
    nodes: int
    port: int | None
    seed: int
    seconds: int
    processes: int
    faults: list[str]
    lulls: float
    upgrade_from: Path | None
    old_clients: Path | None


def record(settings: Settings) -> Path:
    """Returns the history file. It is written even if the cluster never recovers."""
    folder, file = settings.folder, settings.folder / "history.jsonl"
    first_launcher = settings.upgrade_from or settings.launcher
    cluster = Cluster(first_launcher, folder / "cluster", settings.nodes, settings.port)
    try:
        journal = Journal(folder / "main.part")
        with contextlib.closing(journal), contextlib.suppress(NotRecovered):
            _Session(settings, cluster, journal).run()
    finally:
        cluster.close()
        history.join(sorted(folder.glob("*.part")), file)
    for copy in (folder / "cluster").glob("*.old"):
        shutil.rmtree(copy)
    return file


class _Session:
    def __init__(self, settings: Settings, cluster: Cluster, journal: Journal) -> None:
        self._settings = settings
        self._cluster = cluster
        self._journal = journal
        self._caller = Caller([node.address for node in cluster.nodes], journal)
        self._faults = Faults(settings.seed, cluster, self._caller, [w.name for w in WORKSPACES])
        self._awake = _SPAWN.Event()
        self._awake.set()
        self._began = time.time()
        # So that even a short run sees a minute and an hour end.
        self._rollover = int(self._began) + 15
        self._anchor = instant(self._rollover)

    def run(self) -> None:
        puts: list[Json] = [
            {"workspace": w.name} | limit.definition(self._anchor)
            for w in WORKSPACES
            for limit in w.limits
        ]
        puts.append(CONTESTED | {"limit": 0, "period": "lifetime"})
        puts = [put | {"key": f"first {put['name']}"} for put in puts]
        for put in puts:
            self._caller.insist("put", put)
        with self._load(), contextlib.suppress(NotRecovered):
            if self._settings.upgrade_from:
                self._upgrade(self._settings.upgrade_from)
            else:
                self._strike_until(self._began + self._settings.seconds)
        # This ends every attempt that is still under way, and makes the closing reads cold.
        self._strike("kill_all")
        time.sleep(LONGEST_TTL_MS / 1000 + 1)
        keys: set[tuple[str, str]] = set()
        for part in self._settings.folder.glob("load-*.part"):
            keys |= keys_of(history.parse(part.read_text().splitlines()).attempts)
        closer = Caller(self._caller.nodes, self._journal, closing=True)
        close(closer, keys, puts, self._began)
        invoice(closer, self._settings.launcher, self._rollover)

    @contextlib.contextmanager
    def _load(self) -> Iterator[None]:
        done = _SPAWN.Event()
        shared = (self._settings, self._caller.nodes, self._anchor, self._awake, done)
        processes = [
            _SPAWN.Process(target=_call_until_done, args=(index, *shared))
            for index in range(self._settings.processes)
        ]
        for process in processes:
            process.start()
        try:
            yield
        finally:
            done.set()
            for process in processes:
                process.join()
        if any(process.exitcode for process in processes):
            now = time.time()
            self._journal.write(Fault("load", "", now, now, "a caller failed; see its traceback"))

    def _strike_until(self, end: float) -> None:
        """Deals the faults like cards, so that each one strikes at least once."""
        dealer = random.Random(self._settings.seed)
        lulls = random.Random(f"lulls {self._settings.seed}")
        deck = self._settings.faults
        reshapes = [name for name in deck if name in ("split", "move", "handovers")]
        first_round = True
        if "split" in deck:
            self._strike("split")
        while first_round or time.time() < end:
            time.sleep(1)
            self._faults.copy_disk()
            for name in dealer.sample(deck, len(deck)):
                if first_round or time.time() < end:
                    time.sleep(dealer.uniform(0.5, 2.5))
                    if lulls.random() < self._settings.lulls:
                        self._lull(lulls.choice((0.05, 0.5, 2, 5)))
                    with ThreadPoolExecutor(1) as beside:
                        if reshapes and dealer.random() < 0.4:
                            beside.submit(self._reshape, dealer.choice(reshapes))
                            time.sleep(dealer.uniform(0, 0.1))
                        self._strike(name)
                    self._awake.wait()
            first_round = False

    def _lull(self, seconds_more: float) -> None:
        """Stops the callers until ranges sleep, and lets them back in during the next fault."""
        self._awake.clear()
        time.sleep(_FALLING_ASLEEP_SECONDS)
        metrics = self._caller.send("metrics", {}).answer.get("body", "")
        asleep = re.search(r"^tallyhall_replicas_asleep\S* (\d+)", metrics, re.MULTILINE)
        print(f"{'':9}a lull, with {asleep[1] if asleep else 'no'} replicas of a node asleep")
        threading.Timer(seconds_more, self._awake.set).start()

    def _upgrade(self, old: Path) -> None:
        settings = self._settings
        upgrade = Upgrade(self._cluster, old, settings.launcher, settings.folder)
        with contextlib.closing(upgrade):
            if settings.old_clients:
                upgrade.start_clients(settings.old_clients)
            for name, step in upgrade.steps(self._faults):
                time.sleep(1)
                self._strike(name, step)

    def _reshape(self, name: str) -> None:
        """Runs beside another fault, which catches it half done."""
        began = time.time()
        self._journal.write(Fault(name, FAULTS[name](self._faults), began, time.time()))

    def _strike(self, name: str, step: Callable[[], str] | None = None) -> None:
        step = step or partial(FAULTS[name], self._faults)
        strike(self._cluster, self._caller, self._journal, self._began, name, step)


def strike(
    cluster: Cluster,
    caller: Caller,
    journal: Journal,
    began: float,
    name: str,
    step: Callable[[], str],
) -> None:
    """Does one fault, waits until the cluster has healed, and writes that down."""
    fault = Fault(name, "", time.time(), 0)
    try:
        fault.target = step()
        cluster.await_health(caller)
    except NotRecovered as problem:
        fault.problem = str(problem)
        for node in caller.nodes:
            for op in ("metrics", "admin/status", "admin/ranges"):
                caller.send(op, {}, node=node)  # For whoever looks into it.
        raise
    finally:
        fault.ended = time.time()
        journal.write(fault)
        since, took = fault.began - began, fault.ended - fault.began
        print(f"{since:5.0f} s  {name} {fault.target}, for {took:.1f} s", flush=True)


def _call_until_done(
    index: int, settings: Settings, nodes: list[str], anchor: str, awake: Event, done: Event
) -> None:
    def repeat(step: Callable[[], None]) -> None:
        while not done.is_set():
            if awake.wait(0.1):
                step()

    with (
        contextlib.closing(Journal(settings.folder / f"load-{index}.part")) as journal,
        ThreadPoolExecutor(_THREADS) as hedges,
    ):
        caller = Caller(nodes, journal)
        names = (f"{settings.seed}.{index}.{thread}" for thread in range(_THREADS))
        steps = [Customer(name, caller, hedges).step for name in names]
        if index == 0:
            changed = ((w, limit) for w in WORKSPACES for limit in w.limits if limit.changes)
            steps += [Steward(settings.seed, caller, *pair, anchor).step for pair in changed]
            steps.append(Abandoner(caller).step)
            steps.append(Customer(f"{settings.seed}.quitter", caller, hedges).give_up_at_once)
        with ThreadPoolExecutor(len(steps)) as threads:
            list(threads.map(repeat, steps))
