"""One thread of callers, who resend, hedge, give up and change their minds."""

import random
import time
from concurrent.futures import Executor

from ..history import Attempt, Json, instant
from .caller import Caller
from .workspaces import CONTESTED, LARGE, LONGEST_TTL_MS, WORKSPACES, Workspace

_REMEMBERED = 500
_BATCH = 1000
_GIVEN_UP = 30


def _key(request: Json) -> Json:
    return {"workspace": request["workspace"], "key": request["key"]}


class Customer:
    def __init__(self, name: str, caller: Caller, hedges: Executor) -> None:
        self._name = name
        self._caller = caller
        self._hedges = hedges
        self._random = random.Random(name)
        self._keys = 0
        self._earlier: list[tuple[str, Json]] = []
        self._doubts: list[tuple[float, Json]] = []

    def step(self) -> None:
        self._clear_doubts()
        weights = {
            self._charge: 25,
            self._reserve: 30,
            self._record: 8,
            self._backdate: 1,
            self._batch: 4,
            self._check: 6,
            self._read: 10,
            self._list: 1,
            self._revisit: 20,
            self._contest: 1,
        }
        story = self._random.choices(list(weights), list(weights.values()))[0]
        story(self._random.choice(WORKSPACES))
        time.sleep(self._random.uniform(0, 0.02))

    def give_up_at_once(self) -> None:
        """Outwaits a stall and resends nothing. `step` seldom does both, and P6 needs both."""
        self._clear_doubts()
        calls = [{"op": "charge"} | self._new(LARGE) for _ in range(_GIVEN_UP)]
        self._note_doubt(self._caller.send("batch", {"requests": calls}))
        time.sleep(0.3)

    def _note_doubt(self, attempt: Attempt) -> Attempt:
        if attempt.in_doubt or attempt.op == "batch":
            calls = attempt.request.get("requests", [attempt.request])
            answers = attempt.answer.get("answers", [attempt.answer] * len(calls))
            for call, answer in zip(calls, answers, strict=False):
                if "key" in call and answer["status"] in ("lost", "unknown"):
                    lookup = {"op": "lookup", "workspace": call["workspace"], "key": call["key"]}
                    self._doubts += [(time.time() + wait, lookup) for wait in (0, 10)]
        return attempt

    def _clear_doubts(self) -> None:
        """Until someone has seen its outcome, an attempt in doubt widens every later bound."""
        now = time.time()
        if due := [lookup for when, lookup in self._doubts if when <= now]:
            self._doubts = [doubt for doubt in self._doubts if doubt[0] > now]
            self._caller.send("batch", {"requests": due[:_BATCH]}, 3)

    def _chance(self, share: float) -> bool:
        return self._random.random() < share

    def _amounts(self, workspace: Workspace) -> dict[str, int]:
        meters = [m for m in workspace.meters if self._chance(0.8)] or workspace.meters
        return {meter: self._random.randint(0, workspace.largest_amount) for meter in meters}

    def _new(self, workspace: Workspace) -> Json:
        self._keys += 1
        key = f"{self._name}-{self._keys}"
        return {"workspace": workspace.name, "key": key, "amounts": self._amounts(workspace)}

    def _remember(self, op: str, request: Json) -> None:
        if len(self._earlier) == _REMEMBERED:
            self._earlier.pop(self._random.randrange(_REMEMBERED))
        self._earlier.append((op, request))

    def _send(self, op: str, request: Json) -> Attempt:
        if self._chance(0.1):
            request = request | {"include_usage": True}
        timeout = self._random.choice((0.002, 0.1, 0.5, 0.5, 3, 3))
        return self._note_doubt(self._caller.send(op, request, timeout))

    def _race(self, *calls: tuple[str, Json]) -> Attempt:
        others = [self._hedges.submit(self._caller.send, *call, 3) for call in calls[1:]]
        first = self._send(*calls[0])
        return max(
            first, *(self._note_doubt(other.result()) for other in others), key=lambda a: a.answered
        )

    def _decide(self, op: str, request: Json) -> Attempt:
        """The last attempt. A key that is dropped after a refusal must never be charged."""
        if self._chance(0.3):
            request = request | {"first_sent_at": instant(int(time.time()))}
        finish = request if op == "record" else request | {"finish_only": True}
        if self._chance(0.2):
            attempt = self._race((op, request), (op, self._random.choice((request, finish))))
        else:
            attempt = self._send(op, request)
        while not attempt.answered and self._chance(0.5 if attempt.refused else 0.9):
            attempt = self._send(op, finish if self._chance(0.3) else request)
        if attempt.decision in ("allowed", "denied", "voided"):
            self._remember(op, request)
        return attempt

    def _charge(self, workspace: Workspace) -> None:
        if not workspace.holds_only:
            self._decide("charge", self._new(workspace))

    def _record(self, workspace: Workspace) -> None:
        if workspace.holds_only:
            return
        request = self._new(workspace)
        if self._chance(0.05):
            self._race(("record", request), ("release", _key(request)))
        else:
            self._decide("record", request)

    def _backdate(self, workspace: Workspace) -> None:
        """A key that is too old for the default retention, but not for the longer one."""
        if not workspace.holds_only:
            since = {"first_sent_at": instant(int(time.time()) - 48 * 3600)}
            self._send(self._random.choice(("charge", "record")), self._new(workspace) | since)

    def _owner(self) -> Json:
        return self._random.choice(({}, {"owner": ""}, {"owner": "a"}, {"owner": "ä" * 32}))

    def _ttl(self, workspace: Workspace) -> Json:
        choices = (LONGEST_TTL_MS,) if workspace.tidy else (1, 30, 300, 1500, LONGEST_TTL_MS)
        return {"ttl_ms": self._random.choice(choices)}

    def _reserve(self, workspace: Workspace) -> None:
        unowned = self._new(workspace) | self._ttl(workspace)
        request, key = unowned | self._owner(), _key(unowned)
        if self._chance(0.05):
            self._race(("reserve", request), ("release", key))
            return
        if not workspace.tidy and not workspace.holds_only and self._chance(0.05):
            self._race(("reserve", request), ("commit", key))
            return
        if self._chance(0.1):
            self._race(("reserve", request), ("reserve", unowned | self._owner()))
        status = self._decide("reserve", request).status
        if status not in ("allowed", "conflict") and self._chance(0.9):
            return
        if self._chance(0.1):
            self._send("reserve", unowned | self._owner() | {"finish_only": self._chance(0.5)})
        time.sleep(self._random.choice((0, 0, 0.005, 0.04)))
        if self._chance(0.2):
            self._settle("extend", key | self._ttl(workspace))
        actual = {m: self._random.randint(0, 2 * held) for m, held in request["amounts"].items()}
        commit = key | {"amounts": actual} if self._chance(0.7) else key
        if not workspace.tidy and self._chance(0.15):
            return
        if workspace.holds_only or self._chance(0.3):
            self._settle("release", key)
        elif self._chance(0.2):
            rival = self._random.choice((("commit", commit), ("release", key)))
            self._race(("commit", commit), rival)
        else:
            self._settle("commit", commit)

    def _settle(self, op: str, request: Json) -> None:
        attempt = self._send(op, request)
        while not attempt.answered and self._chance(0.5 if attempt.refused else 0.9):
            attempt = self._send(op, request)
        if attempt.answered:
            self._remember(op, request)

    def _batch(self, _: Workspace) -> None:
        calls: list[Json] = []
        for workspace in self._random.choices(WORKSPACES, k=self._random.randint(1, 12)):
            call = self._new(workspace)
            if not workspace.tidy and (workspace.holds_only or self._chance(0.3)):
                calls.append({"op": "reserve"} | call | self._ttl(workspace))
            elif not workspace.holds_only:
                calls.append({"op": "record" if self._chance(0.2) else "charge"} | call)
        if not calls:
            return
        calls.append(self._random.choice(calls))
        calls.append(calls[0] | {"key": "misspelt", "finishonly": True})
        calls.append(calls[0] | {"key": "uncapped", "amounts": {"tokkens": 1}})
        for _copy in range(self._random.randint(1, 2)):
            order = self._random.sample(calls, len(calls))
            batch = {"requests": order, "streamed": self._chance(0.5)}
            self._note_doubt(self._caller.send("batch", batch, 3))

    def _check(self, workspace: Workspace) -> None:
        self._send("check", {"workspace": workspace.name, "amounts": self._amounts(workspace)})

    def _read(self, workspace: Workspace) -> None:
        past = int(time.time()) - self._random.choice((3, 10, 60))
        window = {"ended_from": instant(past - 90), "ended_before": instant(past)}
        periods = self._random.choices([{}, {"at": instant(past)}, window], (7, 3, 1))[0]
        deleted = {"include_deleted": "true"} if self._chance(0.3) else {}
        self._caller.send("usage", {"workspace": workspace.name} | periods | deleted, 3)

    def _list(self, workspace: Workspace) -> None:
        self._caller.send("holds", {"workspace": workspace.name, "page_size": 1000}, 3)

    def _revisit(self, _: Workspace) -> None:
        if not self._earlier:
            return
        op, request = self._random.choice(self._earlier[self._random.choice((0, -5)) :])
        key = _key(request)
        ways = [(op, request), (op, request), ("lookup", key)]
        if op in ("charge", "reserve", "record"):
            other = {meter: amount + 1 for meter, amount in request["amounts"].items()}
            ways += [(op, request | {"amounts": other}), ("release", key)]
            same = key | {"amounts": request["amounts"]}
            if op == "record":
                ways += [("charge", same)]
            else:
                ways += [(op, request | {"finish_only": True}), ("record", same)]
        if op in ("charge", "record"):
            ways += [("reserve", request), ("commit", key)]
            if self._chance(0.1):
                long_ago = instant(int(time.time()) - 30 * 24 * 3600)
                ways = [(op, request | {"key": "ancient", "first_sent_at": long_ago})]
        self._send(*self._random.choice(ways))

    def _contest(self, _: Workspace) -> None:
        read = self._caller.send("get", CONTESTED, 3)
        if read.status == "ok":
            put = CONTESTED | {"period": "lifetime", "if_version": read.answer["version"]}
            sizes = (self._random.randrange(2**53) for _ in range(2))
            first, second = (put | {"limit": size, "key": str(size)} for size in sizes)
            self._hedges.submit(self._caller.send, "put", first, 3)
            self._caller.send("put", second, 3)
