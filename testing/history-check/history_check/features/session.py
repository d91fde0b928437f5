"""One recording of all the features at once, while ranges split and merge and faults strike."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .. import history
from ..backups.runs import outcome, start
from ..check.report import Report
from ..history import Attempt, Fault, instant
from ..record.caller import PATIENCE_SECONDS, Caller, Journal
from ..record.cluster import Cluster, NotRecovered, free_ports
from ..record.faults import FAULTS, Faults
from ..record.follower import BACKUP_AGE, POSTGRESQL, Database, Follower, record_table, survey
from ..record.session import Settings, strike
from . import alerts, balances, parties, restored
from .book import Book
from .receiver import Receiver
from .rules import FEATURES
from .stage import Stage, Step

DECK = (
    *("kill", "kill_two", "kill_all", "restart", "pause", "cut_off", "slow"),
    *("move", "handovers", "old_disk", "empty_disk"),
)


def record(settings: Settings) -> Path:
    """Returns the history file. It is written even if the cluster never recovers."""
    folder, port = settings.folder, settings.port or free_ports(3 * settings.nodes + 5)
    spare = port + 3 * settings.nodes + 1
    part, file = folder / "main.part", folder / "history.jsonl"
    with contextlib.ExitStack() as stack:
        merging = "--merge-after-seconds=4"
        cluster = Cluster(settings.launcher, folder / "cluster", settings.nodes, port, merging)
        stack.callback(cluster.close)
        stack.callback(history.join, [part], file)
        journal = Journal(part)
        stack.callback(journal.close)
        receiver = Receiver(spare, journal)
        stack.callback(receiver.close)
        stack.enter_context(contextlib.suppress(NotRecovered))
        session = _Session(settings, cluster, journal, receiver)
        backup = session.follow(stack, spare + 1, "backup", str(folder / "backup"), "--every=5")
        if POSTGRESQL:
            database = stack.enter_context(contextlib.closing(Database(spare + 2)))
            feed = session.follow(stack, spare + 3, "feed", f"--into={database.url}")
            session.stage.repeat(database.crash, 30)
        else:
            print("SKIPPED: feed --into needs PostgreSQL")
        session.load()
        session.close()
        if POSTGRESQL:
            record_table(feed, database, journal)
        session.restore(cluster, backup, port)
    return file


class _Session:
    def __init__(
        self, settings: Settings, cluster: Cluster, journal: Journal, receiver: Receiver
    ) -> None:
        self._settings, self._journal, self._receiver = settings, journal, receiver
        self._caller = Caller([node.address for node in cluster.nodes], journal)
        self._caller.insist("admin/webhook", {"url": receiver.url})
        self._followers: list[Follower] = []
        self.stage = Stage(self._caller)
        for feature in FEATURES:
            feature.start(self.stage)
        self.stage.repeat(self._split_for_a_while, 1)
        self._faults = Faults(settings.seed, cluster, self._caller, self.stage.workspaces)
        self._strike_with = partial(strike, cluster, self._caller, journal, self.stage.began)

    def follow(self, stack: contextlib.ExitStack, port: int, *words: str) -> Follower:
        log = self._settings.folder / f"{words[0]}.log"
        follower = Follower(self._settings.launcher, self._caller.nodes, port, log, *words)
        self.stage.repeat(follower.restart, 30)
        self._followers.append(follower)
        return stack.enter_context(contextlib.closing(follower))

    def _strike(self, name: str) -> None:
        self._strike_with(name, partial(FAULTS[name], self._faults))

    def _split_for_a_while(self) -> None:
        who = {"workspace": random.choice(self.stage.workspaces)}
        self._caller.send("admin/split", who | {"ways": random.randint(2, 4)})
        self._caller.send("admin/split", who | {"ways": 1})
        self._caller.send("admin/ranges", {})

    def load(self) -> None:
        done = threading.Event()

        def repeat(pause: float, step: Step) -> None:
            while not done.wait(random.uniform(0, 2 * pause)):
                step()

        with ThreadPoolExecutor(len(self.stage.steps)) as threads:
            callers = [threads.submit(repeat, *step) for step in self.stage.steps]
            try:
                self._strike_until(time.time() + self._settings.seconds)
            finally:
                done.set()
        for caller in callers:
            caller.result()

    def _strike_until(self, end: float) -> None:
        dealer, deck = random.Random(self._settings.seed), self._settings.faults
        while time.time() < end:
            self._faults.copy_disk()
            for name in dealer.sample(deck, len(deck)):
                if time.time() < end:
                    time.sleep(dealer.uniform(3, 9))
                    self._strike(name)

    def close(self) -> None:
        self._receiver.refused_share = 0
        self._ended = ended = time.time()
        self._strike("kill_all")
        for follower in self._followers:
            follower.restart()  # One that starts in an outage gives up.
        reads = [partial(self._read_periods, it, ended) for it in self.stage.workspaces]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda step: step(), [*self.stage.closings, *reads]))
        self._book = book = Book(history.parse(self._journal.lines()), Report())
        due, deliveries = alerts.due(book), self._receiver.deliveries
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline and (
            due - {alerts.named(it) for it in deliveries if it.status == "ok"}
            or any(it.undelivered(book, deliveries) for it in (balances, parties))
        ):
            time.sleep(1)

    def restore(self, first: Cluster, backup: Follower, port: int) -> None:
        """Loses the whole cluster as soon as the backup claims to have caught up."""
        began, folder = time.time(), self._settings.folder
        questions = restored.questions(self._book, self.stage.began, self._ended)
        before = survey(self._caller.nodes, *questions)
        backup.catch_up(BACKUP_AGE)
        backup.close()
        first.close()
        launcher = self._settings.launcher
        with contextlib.closing(Cluster(launcher, folder / "restored", 3, port)) as second:
            nodes = [node.address for node in second.nodes]
            result = outcome(start(launcher, nodes, "restore", folder / "backup"))
            after = survey(nodes, *questions) if result["status"] == "ok" else {}
        answer = {"status": result["status"], "restore": result, "said": after}
        self._journal.write(Attempt("restored", {"said": before}, began, time.time(), answer))

    def _read_periods(self, workspace: str, ended: float) -> None:
        """Reads the present period, and those that ended under load until they are final."""
        closer, who = Caller(self._caller.nodes, self._journal, True), {"workspace": workspace}
        closer.insist("usage", who)
        window = who | {"ended_from": instant(int(self.stage.began))}
        window["ended_before"] = instant(int(ended))
        began = time.time()
        while not all(it["final"] for it in closer.insist("usage", window).answer.get("usage", ())):
            if time.time() > began + PATIENCE_SECONDS:
                problem = f"a period of {workspace} does not become final"
                self._journal.write(Fault("closing", workspace, began, time.time(), problem))
                return
            time.sleep(0.5)
