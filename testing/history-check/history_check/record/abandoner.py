"""Fills a limit with holds that expire together, and asks for their budget a second later."""

import time

from ..history import seconds
from .caller import Caller
from .workspaces import ABANDONED

_HOLDS = 200


class Abandoner:
    def __init__(self, caller: Caller) -> None:
        self._caller = caller
        self._rounds = 0

    def step(self) -> None:
        self._rounds += 1
        (limit,) = ABANDONED.limits
        workspace = {"workspace": ABANDONED.name}
        hold = {"op": "reserve", "amounts": {limit.meter: limit.size // _HOLDS}, "ttl_ms": 1500}
        calls = [workspace | hold | {"key": f"{self._rounds}/{n}"} for n in range(_HOLDS)]
        answers = self._caller.insist_on_each(calls)
        ends = [seconds(answer["expires_at"]) for answer in answers if "expires_at" in answer]
        time.sleep(max([0, *(end - time.time() for end in ends)]) + 1.01)
        half = workspace | {"amounts": {limit.meter: limit.size // 2}}
        self._caller.insist("check", half)
        self._caller.insist("reserve", half | {"key": f"{self._rounds}/half", "ttl_ms": 1})
