"""Runs `tallyhall backup` into one folder again and again, and harms some of the runs."""

import contextlib
import json
import random
import shutil
import stat
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from ..history import Attempt, Json
from ..record.caller import PATIENCE_SECONDS, Caller, Journal
from ..record.follower import BACKUP_AGE, Follower

_MANIFEST = "backup"


@dataclass(frozen=True)
class Copy:
    """The folder as one run left it."""

    folder: Path
    kind: str
    began: float
    """When the last run that succeeded began: the folder has all that was acknowledged by then."""


def start(launcher: Path, nodes: list[str], *arguments: object) -> subprocess.Popen[str]:
    urls = ",".join(f"http://{node}" for node in nodes)
    command = [str(launcher), *map(str, arguments), "--json", f"--url={urls}"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def outcome(run: subprocess.Popen[str]) -> Json:
    try:
        out, err = run.communicate(timeout=PATIENCE_SECONDS)
    except subprocess.TimeoutExpired:
        run.kill()
        out, err = run.communicate()
    if run.returncode == 0:
        return dict(json.loads(out)) | {"status": "ok"}
    return {"status": "failed", "exit": run.returncode, "message": (err + out)[-600:]}


class Runs:
    def __init__(
        self, seed: int, launcher: Path, folder: Path, caller: Caller, journal: Journal
    ) -> None:
        self._dice = random.Random(seed)
        self._launcher = launcher
        self._folder = folder
        self._caller = caller
        self._journal = journal
        self._began: float | None = None
        """None while the folder holds no sound backup."""
        self.copies: list[Copy] = []

    def plain(self, kind: str = "plain", quiet: bool = False) -> None:
        self._run(kind, self._shuffled(), quiet)

    def afresh(self, quiet: bool = False) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)
        self._began = None
        self.plain("afresh", quiet)

    def interrupted(self) -> None:
        self._run("interrupted", self._shuffled(), quiet=False)

    def continuous(self, port: int) -> None:
        """`--every` is killed at any moment, and is held to the age that it last claimed."""
        log, began = self._folder.with_suffix(".log"), time.time()
        words = ("backup", str(self._folder), "--every=1", "--prove-every=3")
        backup = Follower(self._launcher, self._shuffled(), port, log, *words)
        with contextlib.closing(backup):
            backup.catch_up(BACKUP_AGE)
            time.sleep(self._dice.uniform(3, 8))
            self._began = backup.reached(BACKUP_AGE)
        answer = {"status": "ok", "age": time.time() - (self._began or began)}
        self._note("continuous", True, began, answer)

    def damaged_manifest(self, quiet: bool = False) -> None:
        self._damage([self._folder / _MANIFEST])
        self.plain("damaged_manifest", quiet)

    def damaged_keys(self, quiet: bool = False) -> None:
        self._damage(sorted(self._folder.glob("*.records")))
        self.plain("damaged_keys", quiet)

    def clock_days_ahead(self) -> None:
        """The node that the command asks first is two days ahead, with no peer to correct it."""
        nodes = self._shuffled()
        self._mislead(nodes[0], PATIENCE_SECONDS * 1000)
        time.sleep(4)
        self._run("clock_days_ahead", nodes, quiet=False)
        self._mislead(nodes[0], 1)

    def _mislead(self, node: str, for_ms: int) -> None:
        self._caller.send("testing/partition", {"from": "servers", "for_ms": for_ms}, node=node)
        self._caller.send("testing/skew", {"ms": 2 * 86_400_000, "for_ms": for_ms}, node=node)

    def salvage(self, survivors: list[str]) -> None:
        self._run("salvage", survivors, True, "--salvage")

    def _shuffled(self) -> list[str]:
        return self._dice.sample(self._caller.nodes, len(self._caller.nodes))

    def _damage(self, files: list[Path]) -> None:
        if self._began is None or not files:
            return
        file = self._dice.choice(files)
        content = bytearray(file.read_bytes())
        at = self._dice.randrange(len(content))
        content[at] ^= 0x10
        file.write_bytes(self._dice.choice((content, content, content[:at], b"")))
        self._began = None

    def _run(self, kind: str, nodes: list[str], quiet: bool, *options: str) -> None:
        began = time.time()
        run = start(self._launcher, nodes, "backup", self._folder, *options)
        if kind == "interrupted":
            self._kill_amid_writing(run)
        answer = outcome(run)
        if answer["status"] == "ok":
            paths = (self._folder, *self._folder.iterdir())
            shared = stat.S_IRWXG | stat.S_IRWXO
            answer["open_to_others"] = [p.name for p in paths if p.stat().st_mode & shared]
            if kind != "salvage":  # That may lack the latest decisions, but not the last backup's.
                self._began = began
        self._note(kind, quiet, began, answer)

    def _note(self, kind: str, quiet: bool, began: float, answer: Json) -> None:
        request = {"kind": kind, "quiet": quiet}
        self._journal.write(Attempt("backup", request, began, time.time(), answer))
        print(f"         backup, {kind}: {answer['status']}", flush=True)
        if self._began is not None:
            copy = self._folder.with_name(f"copy-{len(self.copies)}")
            self.copies.append(Copy(shutil.copytree(self._folder, copy), kind, self._began))

    def _kill_amid_writing(self, run: subprocess.Popen[str]) -> None:
        before = set(self._folder.glob("*"))
        files = self._dice.randint(1, 4)
        while run.poll() is None and len(set(self._folder.glob("*")) - before) < files:
            time.sleep(0.002)
        run.kill()
