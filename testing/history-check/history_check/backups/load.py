"""Callers that follow every key to its outcome, so that each bill is known exactly."""

import itertools
import random
import threading
import time
from collections import deque

from ..history import Attempt, Json, instant
from ..record.caller import Caller
from .jobs import METER

SHORT_TTL_MS = 4000
_LONG_TTL_MS = 3_600_000
_PLENTY = 10**12
_LAST_DROP = "last drop"
_SIZES = {
    "roomy": {"minute": _PLENTY, "lifetime": _PLENTY},
    'Zoë, "Ltd"': {"minute": _PLENTY, "lifetime": _PLENTY},
    "throttled": {"minute": 15_000, "lifetime": _PLENTY},
    _LAST_DROP: {"lifetime": 3000},
}
WORKSPACES = list(_SIZES)


def put_limits(caller: Caller, anchor: float) -> None:
    for workspace, sizes in _SIZES.items():
        for period, size in sizes.items():
            put = {"workspace": workspace, "name": period, "key": f"first {period}"}
            put |= {"anchor": instant(anchor)} if period == "minute" else {}
            caller.insist("put", put | {"meter": METER, "period": period, "limit": size})


class Load:
    def __init__(self, seed: int, caller: Caller) -> None:
        self._seed = seed
        self._caller = caller
        self.done = threading.Event()
        self.answered: list[Attempt] = []

    def _insist(self, op: str, request: Json) -> Attempt:
        attempt = self._caller.insist(op, request)
        self.answered.append(attempt)
        return attempt

    def grant(self) -> None:
        """Keeps one workspace at its last drop."""
        for number in itertools.count():
            if self.done.wait(1):
                return
            grant = {"workspace": _LAST_DROP, "name": "lifetime", "key": f"grant {number}"}
            self._insist("grant", grant | {"amount": 1500})

    def call(self, thread: int) -> None:
        """Holds wait in a queue, so that each backup finds some open."""
        dice = random.Random(f"{self._seed}.{thread}")
        waiting: deque[Json] = deque()
        for number in itertools.count():
            if self.done.wait(0.02):
                return
            op = dice.choices(("charge", "reserve", "record"), (10, 10, 1))[0]
            key = {"workspace": dice.choice(WORKSPACES), "key": f"{thread}/{number}"}
            request: Json = key | {"amounts": {METER: dice.randint(1, 60)}}
            request["first_sent_at"] = instant(round(time.time(), 3))
            if op == "reserve":
                request["ttl_ms"] = dice.choice((SHORT_TTL_MS, _LONG_TTL_MS))
            if self._insist(op, request).status == "allowed" and op == "reserve":
                waiting.append(key)
            if len(waiting) > 20:
                self._settle(waiting.popleft(), dice)

    def _settle(self, key: Json, dice: random.Random) -> None:
        if dice.random() < 0.25:
            self._insist("release", key)
        else:
            self._insist("commit", key | {"amounts": {METER: dice.randint(1, 70)}})
