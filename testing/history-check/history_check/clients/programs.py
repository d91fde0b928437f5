"""A process for each shipped client, which makes the calls that it is handed."""

import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from ..history import Attempt, Json
from ..record.caller import PATIENCE_SECONDS, Journal
from .scopes import CAP


class Program:
    def __init__(self, language: str, command: list[str], folder: Path, journal: Journal) -> None:
        self._language, self._journal = language, journal
        self.spool = folder / f"{language}-spool"
        self._ids = itertools.count()
        self._awaited: dict[int, Future[Json]] = {}
        self._writing = threading.Lock()
        with (folder / f"{language}.log").open("w") as log:
            self._process = subprocess.Popen(
                [*command, self.spool, str(CAP)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for answer in map(json.loads, self._process.stdout or ()):
            self._awaited.pop(answer.pop("id")).set_result(answer)

    def send(self, op: str, request: Json, timeout_ms: int) -> Attempt:
        """There is a client for each timeout. Those of a second or more may run unchecked."""
        assert self._process.stdin
        number, answer = next(self._ids), Future[Json]()
        self._awaited[number] = answer
        text = json.dumps(request | {"id": number, "op": op, "timeout_ms": timeout_ms})
        via = f"{self._language}{' send' * ('send' in request)} {timeout_ms}"
        attempt = Attempt(op, request, time.time(), 0, {}, node=via)
        with self._writing:
            print(text, file=self._process.stdin, flush=True)
        try:
            attempt.answer = answer.result(PATIENCE_SECONDS)
        except TimeoutError:
            attempt.answer = {"status": "hung"}
        attempt.ended = time.time()
        self._journal.write(attempt)
        return attempt

    def finish(self) -> None:
        """Lets it settle the bills in its spool, and close its clients."""
        assert self._process.stdin
        began = time.time()
        while any(self.spool.glob("*")) and time.time() < began + PATIENCE_SECONDS:
            time.sleep(0.2)
        self._process.stdin.close()
        answer = {"status": "ok", "exit": self._process.wait(PATIENCE_SECONDS)}
        answer["unsettled"] = [it.read_text() for it in self.spool.glob("*")]
        self._journal.write(Attempt("close", {}, began, time.time(), answer, node=self._language))

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
