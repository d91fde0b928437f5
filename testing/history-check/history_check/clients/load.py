"""Impatient callers who resend, overlap and give up, while rivals end their holds."""

import random
import time
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial

from ..features.book import METER
from ..features.stage import new_key
from ..history import Attempt, Json, instant
from ..record.caller import PATIENCE_SECONDS, Caller
from ..record.workspaces import LARGE
from . import scopes
from .programs import Program

Via = Callable[[str, Json], Attempt]
LONGEST_TTL_MS = 8000
SUBJECTS = ("ann", "bob", "cy", "di", "ed")
_PLENTY = 10**12
_PATIENT_MS = 3000
_HASTY_MS = (60, 60, 300)
_FLOOD_MS = 400


class Load:
    def __init__(self, caller: Caller, programs: dict[str, Program], threads: Executor) -> None:
        self._caller, self._programs, self._threads = caller, programs, threads
        self.workspaces = [LARGE.name, "scarce", "users", "streams", "streams-scarce"]
        self._hot = LARGE.name
        for workspace in (*self.workspaces, scopes.CLOSED):
            scarce = workspace.endswith("scarce") or workspace == scopes.CLOSED
            self._put(workspace, METER, 0 if scarce else _PLENTY)
            self._put(workspace, "money", _PLENTY)
        self._put("users", "each", _PLENTY, meter=METER, per="subject")

    def _put(self, workspace: str, name: str, size: int, **more: str) -> None:
        limit = {"workspace": workspace, "name": name, "key": name, "limit": size}
        self._caller.insist("put", limit | {"period": "lifetime"} | more)

    def open_hot(self) -> str:
        workspace = f"hot-{len(self.workspaces)}"
        for meter in (METER, "calls"):
            self._put(workspace, meter, _PLENTY)
        self.workspaces.append(workspace)
        self._hot = workspace
        return workspace

    def grant(self) -> None:
        """Keeps two workspaces at their last drop."""
        for who in ({"workspace": "scarce"}, {"workspace": "streams-scarce"}):
            rows = self._caller.insist("usage", who).answer.get("usage", ())
            if any(it["remaining"] < 20 for it in rows):
                self._caller.insist("grant", who | {"name": METER, "key": new_key(), "amount": 80})

    def read(self) -> None:
        self._caller.send("usage", {"workspace": random.choice(self.workspaces)})

    def _via(self, timeout_ms: int) -> Via:
        """Java's `send` gets the most, since only its calls stay queued."""
        language = random.choice(("send", "send", "send", "java", "python", "typescript", "http"))
        if language == "http":
            node = random.choice((None, random.choice(self._caller.nodes)))
            return partial(self._caller.send, timeout=timeout_ms / 1000, node=node)
        if language == "send":
            java = self._programs["java"]
            return lambda op, request: java.send(op, request | {"send": True}, timeout_ms)
        return partial(self._programs[language].send, timeout_ms=timeout_ms)

    def work(self) -> None:
        """One key."""
        workspace = random.choice((LARGE.name, "scarce", "users", self._hot))
        key = {"workspace": workspace, "key": new_key()}
        key["first_sent_at"] = instant(round(time.time(), 3))
        amount, op = random.randint(1, 9), random.choice(("charge", "reserve", "reserve"))
        request: Json = key | {"amounts": {METER: amount}}
        if workspace == "users":
            request["subject"] = random.choice(SUBJECTS)
        if op == "reserve":
            request["ttl_ms"] = random.choice((1500, 4000, 4000))
        via = self._via(random.choice(_HASTY_MS))
        if op == "reserve" and random.random() < 0.7:
            rival = self._threads.submit(self._end_hold, key, amount, via)
            given_up = via(op, request).refused  # A resend would hide a false refusal.
            while not given_up and not rival.done():
                time.sleep(random.uniform(0, 0.15))
                via(op, request)
            rival.result()
            if not given_up:
                _follow(via, op, request)
        elif self._overlap(via, op, request) and random.random() < 0.5:
            _follow(via, op, request | {"finish_only": True})

    def _overlap(self, via: Via, op: str, request: Json) -> bool:
        """Sends up to three copies that may join. Says whether none of them got an answer."""
        copies = []
        for _ in range(random.choice((1, 1, 2, 3))):
            copies.append(self._threads.submit(via, op, request))
            time.sleep(random.choice((0, 0.002, 0.03, 0.1)))
        tries = [it.result() for it in copies]
        if any(it.in_doubt for it in tries) and random.random() < 0.7:
            tries.append(_follow(via, op, request))
        return not any(it.answered for it in tries)

    def _end_hold(self, key: Json, amount: int, reserver: Via) -> None:
        """Mostly through another client, so that the reserver's cannot know."""
        time.sleep(random.uniform(0.05, 0.5))
        via = reserver if random.random() < 0.2 else self._via(_PATIENT_MS)
        if random.random() < 0.3:
            via("extend", key | {"ttl_ms": LONGEST_TTL_MS})
            time.sleep(random.uniform(0, 0.3))
        if random.random() < 0.4:
            via("release", key)
        else:
            self._overlap(via, "commit", key | {"amounts": {METER: random.randint(1, amount)}})

    def stream(self, language: str) -> None:
        program = self._programs[language]
        workspace = random.choice(("streams", "streams", "streams", "streams-scarce"))
        program.send("scope", scopes.request(workspace), _PATIENT_MS)

    def stream_when_closed(self, language: str) -> None:
        via = partial(self._programs[language].send, timeout_ms=_PATIENT_MS)
        charge = {"workspace": scopes.CLOSED, "key": new_key(), "amounts": {METER: 1}}
        _follow(via, "charge", charge | {"first_sent_at": instant(round(time.time(), 3))})
        for _ in range(5):
            via("scope", scopes.request(scopes.CLOSED))
            time.sleep(0.5)

    def flood(self, workspace: str) -> None:
        request = {"workspace": workspace, "key": new_key(), "count": 500}
        self._programs["java"].send("flood", request, _FLOOD_MS)


def _follow(via: Via, op: str, request: Json) -> Attempt:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (attempt := via(op, request)).answered and time.monotonic() < deadline:
        time.sleep(random.uniform(0, 0.2))
    return attempt
