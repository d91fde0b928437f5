"""`feed --into` and `backup --every`, which run throughout and are killed now and then."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from ..history import Attempt, Json
from .caller import Caller, Journal
from .cluster import await_that

BACKUP_AGE = "tallyhall_backup_age_seconds"
POSTGRESQL = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)


class Follower:
    def __init__(self, launcher: Path, nodes: list[str], port: int, log: Path, *words: str) -> None:
        urls = ",".join(f"http://{node}" for node in nodes)
        self._command = [str(launcher), *words, f"--url={urls}", f"--metrics=127.0.0.1:{port}"]
        self._port, self._log = port, log
        self._process = self._start()

    def _start(self) -> subprocess.Popen[bytes]:
        with self._log.open("a") as log:
            return subprocess.Popen(self._command, stdout=log, stderr=log)

    def restart(self) -> None:
        self.close()
        self._process = self._start()

    def reached(self, metric: str) -> float | None:
        """The instant up to which it claims to have everything, by that metric of its age."""
        asked = time.time()
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(f"http://127.0.0.1:{self._port}/metrics", timeout=5) as page,
        ):
            if age := re.search(rf"^{metric}\S* (\S+)", page.read().decode(), re.MULTILINE):
                return asked - float(age[1])
        return None

    def catch_up(self, metric: str) -> None:
        """One that has just started counts its age from then, so it has to pass a later instant."""
        await_that(lambda: self.reached(metric) is not None, f"{self._log} serves no metrics")
        now = time.time()
        await_that(lambda: (self.reached(metric) or 0) > now, f"{self._log} does not catch up")

    def close(self) -> None:
        self._process.kill()
        self._process.wait()


class Database:
    def __init__(self, port: int) -> None:
        self.url, self._port = f"postgresql://books@127.0.0.1:{port}/postgres", port
        self._folder = tempfile.mkdtemp(prefix="history-check-database-")
        self._owner = "nobody" if os.geteuid() == 0 else None
        if self._owner:
            shutil.chown(self._folder, self._owner)
        self._run("initdb", "-Ddata", "-Ubooks", "-Atrust", "-EUTF8", "--locale=C", "--no-sync")
        self._start()

    def _run(self, program: str, *words: str) -> bytes:
        command = [f"{POSTGRESQL}/{program}", *words]
        return subprocess.check_output(command, cwd=self._folder, user=self._owner)

    def _start(self) -> None:
        options = f"-p {self._port} -h 127.0.0.1 -k {self._folder}"
        self._run("pg_ctl", "start", "-Ddata", "-o", options, "-llog")

    def _stop(self) -> None:
        self._run("pg_ctl", "stop", "-Ddata", "-mimmediate")

    def crash(self) -> None:
        self._stop()
        self._start()

    def rows(self) -> list[Json]:
        query = "select jsonb_strip_nulls(to_jsonb(it)) from tallyhall.line_items it"
        return [json.loads(it) for it in self._run("psql", self.url, "-XAtc", query).splitlines()]

    def close(self) -> None:
        self._stop()
        shutil.rmtree(self._folder)


def record_table(feed: Follower, database: Database, journal: Journal) -> None:
    began = time.time()
    feed.catch_up("tallyhall_feed_lag_seconds")
    journal.write(Attempt("table", {}, began, time.time(), {"rows": database.rows()}))


def survey(nodes: list[str], questions: list[tuple[str, Json]], keys: list[Json]) -> Json:
    """What a cluster says to each question, outside the history."""
    with contextlib.closing(Journal(Path(os.devnull))) as journal:
        caller = Caller(nodes, journal)
        said = {f"{op} {json.dumps(it)}": caller.insist(op, it).answer for op, it in questions}
        lookups = caller.insist_on_each([key | {"op": "lookup"} for key in keys])
        return said | {f"lookup {it['workspace']} {it['key']}": it for it in lookups}
