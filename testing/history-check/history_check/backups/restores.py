"""Restores one copy into a new cluster, and asks that cluster for everything, twice."""

import contextlib
import csv
import json
import random
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from ..history import Attempt, Json, instant
from ..record.caller import Caller, Journal
from ..record.cluster import Cluster
from ..record.faults import LONGER_RETENTION
from ..record.session import Settings
from .jobs import METER, Job, name_of, stand_in
from .load import WORKSPACES
from .runs import Copy, outcome, start


@dataclass(frozen=True)
class Restores:
    settings: Settings
    journal: Journal
    jobs: list[Job]
    minutes: list[float]
    """An instant in each period of the minute limits."""

    def restore(self, copy: Copy, work: str | None, twice: bool = False) -> None:
        """`work` is a file's suffix. `twice` goes by way of a cluster that is being backed up."""
        sent = time.time()
        folder = self._pass_through(copy.folder) if twice else copy.folder
        # No log of the grants is given, so the command names the limit that they raised.
        options = ["--accept-guesses", *(["--work", self._write_work(work)] if work else [])]
        with self._new_cluster() as nodes:
            answer = self._command(nodes, "restore", folder, *options)
            request = {"kind": copy.kind, "began": copy.began, "work": work, "twice": twice}
            self.journal.write(Attempt("restore", request, sent, time.time(), answer))
            print(f"         restore of {request} on {len(nodes)}: {answer['status']}", flush=True)
            if answer["status"] == "ok":
                self._read(Caller(nodes, self.journal))
                closer = Caller(nodes, self.journal, closing=True)
                self._resend(closer, bare=bool(work) and copy.kind != "salvage")
                self._read(closer)

    def _command(self, nodes: list[str], *arguments: object) -> Json:
        return outcome(start(self.settings.launcher, nodes, *arguments))

    @contextlib.contextmanager
    def _new_cluster(self) -> Iterator[list[str]]:
        settings, folder = self.settings, self.settings.folder / "restored"
        shutil.rmtree(folder, ignore_errors=True)
        size = random.choice([size for size in (1, 3, 4) if size != settings.nodes])
        # A restore refuses a retention below the backup's, which a fault may have raised.
        cluster = Cluster(settings.launcher, folder, size, settings.port, LONGER_RETENTION)
        with contextlib.closing(cluster):
            yield [node.address for node in cluster.nodes]

    def _pass_through(self, folder: Path) -> Path:
        second = folder.with_suffix(".second")
        with self._new_cluster() as nodes:
            for op, target in (("backup", second), ("restore", folder), ("backup", second)):
                sent, answer = time.time(), self._command(nodes, op, target)
                request = {"kind": f"{op} on the way", "quiet": True}
                self.journal.write(Attempt("backup", request, sent, time.time(), answer))
        return second

    def _write_work(self, suffix: str) -> Path:
        """In no order, and with some lines twice. The CSV does not say which call made a key."""
        done = [job for job in self.jobs if job.work]
        done += done[::10]
        random.Random(self.settings.seed).shuffle(done)
        file = self.settings.folder / f"work.{suffix}"
        with file.open("w", newline="", encoding="utf-8") as out:
            rows = csv.writer(out)
            if suffix == "csv":
                rows.writerow(("workspace", "key", "meter", "amount", "time"))
            for job in done:
                key = _key(job)
                if suffix == "csv":
                    rows.writerow((*key.values(), METER, job.work, job.decided_at))
                else:
                    op = "commit" if job.opening.op == "reserve" else job.opening.op
                    line = {"op": op, "amounts": {METER: job.work}}
                    print(json.dumps(key | line | {"time": job.decided_at}), file=out)
        return file

    def _read(self, caller: Caller) -> None:
        names = [name_of(job.opening.request) for job in self.jobs]
        names += [stand_in(name_of(job.opening.request)) for job in self.jobs if job.work]
        caller.insist_on_each([{"op": "lookup", "workspace": w, "key": key} for w, key in names])
        for workspace in WORKSPACES:
            for minute in self.minutes:
                caller.insist("usage", {"workspace": workspace, "at": instant(minute)})

    def _resend(self, caller: Caller, bare: bool) -> None:
        """With `bare`, billed keys go without `first_sent_at`, so that only the key saves them."""
        openings = [{"op": job.opening.op} | job.opening.request for job in self.jobs]
        for job, call in zip(self.jobs, openings, strict=True):
            if bare and job.work:
                del call["first_sent_at"]
        caller.insist_on_each(openings)
        settlings = [job.settling for job in self.jobs if job.settling]
        caller.insist_on_each([{"op": call.op} | call.request for call in settlings if _took(call)])


def _key(job: Job) -> Json:
    return {name: job.opening.request[name] for name in ("workspace", "key")}


def _took(settling: Attempt) -> bool:
    return settling.status in ("committed", "released")
