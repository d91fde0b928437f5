"""What the loads of all features share. Every call is resent until it has an outcome."""

import random
import time
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from ..history import Attempt, Json, instant
from ..record.caller import Caller
from .book import METER

Step = Callable[[], object]
CALLS = ("charge", "charge", "reserve")


def new_key() -> str:
    return uuid.uuid4().hex[:16]


def minutely(size: int) -> Json:
    """Each limit's minutes end at a second of their own, so that faults meet many ends."""
    anchor = instant(int(time.time()) - random.randrange(50))
    return {"limit": size, "period": "minute", "anchor": anchor}


@dataclass
class Stage:
    caller: Caller
    workspaces: list[str] = field(default_factory=list)
    steps: list[tuple[float, Step]] = field(default_factory=list)
    closings: list[Step] = field(default_factory=list)
    """Run once the load has ended and every node has been restarted."""
    began: float = field(default_factory=time.time)

    def repeat(self, step: Step, pause: float, threads: int = 1) -> None:
        self.steps += [(pause, step)] * threads

    def open(self, workspace: str, limits: dict[str, Json], settings: Json | None = None) -> Json:
        """Makes a workspace that itemises, and that will be split, merged and read."""
        who = {"workspace": workspace}
        for name, limit in limits.items():
            self.caller.insist("put", who | {"name": name, "meter": METER, "key": name} | limit)
        self.caller.insist("workspace/put", who | {"itemise": True} | (settings or {}))
        self.workspaces.append(workspace)
        self.repeat(lambda: self.read(who), 1)
        return who

    def read(self, who: Json) -> None:
        level = "member/" if "member" in who else "subject/" if "subject" in who else ""
        earlier = {"at": instant(max(self.began, time.time() - 30))}
        self.caller.send(f"{level}usage", who | random.choice(({}, {}, earlier)))

    def decide(self, op: str, who: Json, amount: int) -> Attempt:
        request = who | {"key": new_key(), "amounts": {METER: amount}}
        if op != "gate":
            request["labels"] = {"model": random.choice(("small", "large"))}
        if op == "reserve":
            request["ttl_ms"] = random.choice((1000, 20_000, 20_000))
        return self.follow(op, request)

    def follow(self, op: str, request: Json) -> Attempt:
        """Now and then it hangs up on the first attempt, or repeats one that was answered."""
        outcome = self.caller.insist(op, request, 0.003 if random.random() < 0.05 else 3)
        return self.caller.insist(op, request) if random.random() < 0.05 else outcome

    def work(self, who: Json, calls: Sequence[str] = CALLS, excess: int = 0) -> Attempt:
        """One key, from its decision to the end of its hold."""
        amount = random.randint(1, 9)
        first = self.decide(random.choice(calls), who, amount)
        if (first.op, first.status) == ("reserve", "allowed"):
            key = {"workspace": who["workspace"], "key": first.request["key"]}
            done = key | {"amounts": {METER: random.randint(1, amount + excess)}}
            time.sleep(random.choice((0, 0, 0.1, 0.3, 2)))
            self.follow(*random.choice((("commit", done), ("commit", done), ("release", key))))
        return first
