"""One recording of the shipped clients, while disks drag, workspaces split and faults strike."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .. import history
from ..record.caller import Caller, Journal
from ..record.cluster import Cluster, NotRecovered, stop
from ..record.faults import FAULTS, Faults
from ..record.old_clients import commands
from ..record.session import Settings, strike
from . import floods, scopes
from .load import LONGEST_TTL_MS, SUBJECTS, Load
from .programs import Program

DECK = (
    *("kill", "kill_two", "kill_all", "restart", "pause", "cut_off", "cut_off"),
    *("move", "handovers", "stalled_split", "empty_disk", "old_disk"),
)
_CALLERS = 40
_FLOODERS = 12
_FLOODS_A_SECOND = 5
"""Of each flooder. Together they pass the 20,000 calls a second at which a cut goes by steps."""
Steps = list[tuple[float, Callable[[], object]]]


def record(settings: Settings, installed: Path) -> Path:
    """Returns the history file. It is written even if the cluster never recovers."""
    folder = settings.folder
    part, file = folder / "main.part", folder / "history.jsonl"
    with contextlib.ExitStack() as stack:
        merging = "--merge-after-seconds=4"
        cluster = Cluster(
            settings.launcher, folder / "cluster", settings.nodes, settings.port, merging
        )
        stack.callback(cluster.close)
        stack.callback(history.join, [part], file)
        journal = stack.enter_context(contextlib.closing(Journal(part)))
        programs = {
            language: stack.enter_context(
                contextlib.closing(Program(language, it, folder, journal))
            )
            for language, it in commands(installed, cluster.nodes).items()
        }
        threads = stack.enter_context(ThreadPoolExecutor(8 * _CALLERS))
        stack.enter_context(contextlib.suppress(NotRecovered))
        session = _Session(settings, cluster, journal, programs, threads)
        session.load()
        session.close()
    return file


@contextlib.contextmanager
def _repeating(steps: Steps) -> Iterator[None]:
    """Begins each step about that often, unless it takes longer."""
    done = threading.Event()

    def repeat(every: float, step: Callable[[], object]) -> None:
        due = 0.0
        while not done.wait(due - time.monotonic()):
            due = time.monotonic() + random.uniform(0.5, 1.5) * every
            step()

    with ThreadPoolExecutor(len(steps)) as threads:
        callers = [threads.submit(repeat, *step) for step in steps]
        try:
            yield
        finally:
            done.set()
    for caller in callers:
        caller.result()


class _Session:
    def __init__(
        self,
        settings: Settings,
        cluster: Cluster,
        journal: Journal,
        programs: dict[str, Program],
        threads: ThreadPoolExecutor,
    ) -> None:
        self._settings, self._cluster, self._journal = settings, cluster, journal
        self._programs, self._threads = programs, threads
        self._caller = Caller([node.address for node in cluster.nodes], journal)
        self._load = Load(self._caller, programs, threads)
        self._reshaped = list(self._load.workspaces)
        self._faults = Faults(settings.seed, cluster, self._caller, self._reshaped)
        self._dice = random.Random(settings.seed)
        self._flooding = False
        self._strike = partial(strike, cluster, self._caller, journal, time.time())

    def load(self) -> None:
        load = self._load
        steps: Steps = [(0.25, load.work)] * _CALLERS
        steps += [(1, load.grant), (0.1, load.read), (3, self._drag), (3, self._reshape)]
        for language in self._programs:
            steps += [(0.3, partial(load.stream, language))] * scopes.AT_ONCE
            steps.append((0, partial(load.stream_when_closed, language)))
        with _repeating(steps):
            time.sleep(5)
            self._strike_until(time.time() + self._settings.seconds)

    def _drag(self) -> None:
        """Slow disks make answers late and leave polls quick. Slow links make both late."""
        harm = random.choice(({"disk_ms": 70}, {"disk_ms": 70}, {"disk_ms": 200}, {"delay_ms": 25}))
        if not self._flooding:
            for node in self._caller.nodes:
                self._caller.send("testing/slow", harm | {"for_ms": 2000}, 0.2, node)

    def _reshape(self) -> None:
        who = {"workspace": random.choice(self._load.workspaces)}
        if who["workspace"] in self._reshaped:
            self._caller.send("admin/split", who | {"ways": random.randint(2, 4)})
        if not self._flooding:
            self._caller.send("admin/split", who | {"ways": 1})
        self._caller.send("admin/ranges", {})

    def _strike_until(self, end: float) -> None:
        """Deals the faults like cards, so that each one strikes at least once."""
        deck = {name: partial(FAULTS[name], self._faults) for name in self._settings.faults}
        cards: list[tuple[str, Callable[[], str]]] = [(scopes.OUTAGE, self._outage)]
        cards.append(("relays", self._force_relays))
        cards += [(name, deck[name]) for name in self._settings.faults]
        besides = [it for it in ("kill", "pause", "cut_off") if it in deck]
        cards += [("hot_split", partial(self._split_hot, deck[it])) for it in besides]
        self._faults.copy_disk()
        self._dice.shuffle(cards)
        for dealt, (name, step) in enumerate(itertools.cycle(cards)):
            if dealt >= len(cards) and time.time() > end:
                return
            time.sleep(self._dice.uniform(1, 3))
            self._strike(name, step)

    def _outage(self) -> str:
        """Long enough for scopes that run unchecked to reach their cap."""
        stop(self._cluster.nodes)
        began = time.time()
        time.sleep(5)
        self._journal.write(history.Attempt(scopes.OUTAGE, {}, began, time.time(), {}))
        for node in self._cluster.nodes:
            node.start()
        return "every node"

    def _force_relays(self) -> str:
        """Hides each node from the callers in turn, so that the others have to carry its calls."""
        for node in self._caller.nodes:
            self._caller.send("testing/partition", {"from": "clients", "for_ms": 3000}, node=node)
            time.sleep(3.5)
        return "around every node"

    def _split_hot(self, fault: Callable[[], str]) -> str:
        workspace = self._load.open_hot()
        flood = (1 / _FLOODS_A_SECOND, partial(self._load.flood, workspace))
        listing = (0.1, partial(self._caller.send, "admin/ranges", {"workspace": workspace}, 1))
        self._flooding = True
        with _repeating([flood] * _FLOODERS + [listing]):
            time.sleep(5)
            order = {"workspace": workspace, "ways": 32}
            split = self._threads.submit(self._caller.send, "admin/split", order, 15)
            time.sleep(self._dice.uniform(1, 3))
            struck = fault()
            split.result()
        self._flooding = False
        return f"{workspace} beside {struck}"

    def close(self) -> None:
        ended = time.time()
        for program in self._programs.values():
            program.finish()
        self._strike("kill_all", self._faults.kill_all)
        time.sleep(max(0, ended + LONGEST_TTL_MS / 1000 + 2 - time.time()))
        keys: set[tuple[str, str]] = set()
        for it in history.parse(self._journal.lines()).attempts:
            if it.op in ("charge", "reserve"):
                keys.add((it.request["workspace"], it.request["key"]))
            elif it.op == "scope":
                keys.update(scopes.keys_of(it))
            elif it.op == "flood":
                keys.update(floods.sample_of(it))
        closer = Caller(self._caller.nodes, self._journal, closing=True)
        closer.insist_on_each([{"op": "lookup", "workspace": w, "key": key} for w, key in keys])
        for workspace in (*self._load.workspaces, scopes.CLOSED):
            closer.insist("usage", {"workspace": workspace})
        for subject in SUBJECTS:
            closer.insist("subject/usage", {"workspace": "users", "subject": subject})
