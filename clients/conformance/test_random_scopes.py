"""Every client takes random steps in scopes, through two outages, and each bill must be its work.

The seed picks the steps, and no verdict depends on timing. `SCOPE_SEEDS=1,2,3` runs others.
"""

import json
import os
import random
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, eventually
from remote import COMMANDS, Remote

SEEDS = [int(seed) for seed in os.environ.get("SCOPE_SEEDS", "0").split(",")]
INPUT, CACHED, OUTPUT = KINDS = "input_tokens", "cached_tokens", "output_tokens"
PRICES = {INPUT: 2, CACHED: 1, OUTPUT: 8}
CAP, RESERVED = 150, 20
PHASES, STEPS_IN_A_PHASE, MOST_OPEN = 5, 16, 3
FATES = ("closes", "is killed", "is terminated", "has a full disk", "lives on")
# Only a JVM's exit hook cannot tell whether the work will go on.
CALLERS = [*product(COMMANDS, FATES), ("java", "drains")]


@dataclass
class Call:
    prompt: int
    has_running_usage: bool
    words: int = 0


@dataclass
class Scope:
    workspace: str
    key: str
    is_unchecked: bool
    exact: Counter[str] = field(default_factory=Counter)
    # The input of the calls whose usage was plainly their last.
    sure_input: int = 0
    call: Call | None = None
    share: int = RESERVED
    is_open: bool = True
    is_named: bool = False

    def work(self) -> Counter[str]:
        """What it owes if it ends now."""
        call = self.call or Call(0, False)
        return self.exact + Counter({INPUT: call.prompt, OUTPUT: call.words})

    def sure(self) -> Counter[str]:
        """What a kill must not lose."""
        return Counter({INPUT: self.sure_input, OUTPUT: self.exact[OUTPUT]})


class Caller:
    """One process with one client, whose fate comes at the end of a random phase."""

    def __init__(self, language: str, fate: str, seed: int, cluster: Cluster, root: Path) -> None:
        self._name, self._fate, self._cluster = f"{language} {fate}", fate, cluster
        self._random = random.Random(f"{seed} {self._name}")
        self._fateful_phase = self._random.randrange(1, PHASES - 1)
        self._folder = root / self._name
        self.remote = Remote(language, cluster, root / f"{self._name}.log")
        self._scopes: list[Scope] = []
        self._in_this_outage: list[Scope] = []
        self._is_frozen = self._is_closed = self._is_dead = False
        self._taken: list[object] = []
        self._unused: list[str] = []

    def start(self) -> None:
        cap = {OUTPUT: CAP}
        self._step("client", client="c", at_most=cap, folder=str(self._folder), timeout_ms=60_000)
        if self._fate == "has a full disk":
            self.remote.limit_files(20)
        self._unused = [f"müller {uuid.uuid4().hex}" for _ in range(2 * PHASES + 3)]
        limits = {it: {"limit": 10**9, "period": "lifetime"} for it in (*KINDS, "money")}
        for workspace, (meter, limit) in product(self._unused, limits.items()):
            self._cluster.ask("PUT", f"/v1/workspaces/{workspace}/limits/{meter}", limit)

    def take_phase(self, phase: int) -> None:
        self._is_frozen, self._in_this_outage = phase % 2 == 1, []
        if self._fate == "lives on" and phase == 1:
            self._end_after_growth(self._scopes[-1])
        for _ in range(0 if self._is_dead else STEPS_IN_A_PHASE):
            scopes = self._open_scopes()
            may_open = len(scopes) < MOST_OPEN and len(self._unused) > PHASES - phase + 3
            if may_open and not self._is_closed and self._random.random() < 0.6 ** len(scopes):
                self._open()
            elif scopes:
                self._work_in(self._random.choice(scopes))
        if self._fate == "lives on" and phase == 0:
            self._open(grows_from_cap=True)
        elif self._fate == "drains" and phase == 0:
            self._begin_drain()
        elif self._fate not in ("lives on", "drains") and phase == self._fateful_phase:
            self._meet_fate()
        for scope in self._open_scopes() if phase == PHASES - 1 and not self._is_dead else []:
            self._end(scope)

    def bills(self) -> list[str]:
        texts = []
        for file in self._folder.glob("*.json"):
            with suppress(FileNotFoundError):
                texts.append(file.read_text("utf-8"))
        return texts

    def await_tidy_folder(self) -> None:
        """A running bill stays until the one that replaces it has been synced."""
        ended = {scope.key for scope in self._scopes if not scope.is_open}

        def is_tidy() -> bool:
            keys = [it["key"] for it in map(json.loads, self.bills()) if it.get("running")]
            return len(keys) == len({*keys} - ended)

        eventually(lambda: self._is_dead or is_tidy())

    def check_bills(self) -> None:
        for scope in self._scopes:
            most = scope.work()
            most["money"] = sum(most[kind] * price for kind, price in PRICES.items())
            least = scope.sure() if scope.is_open else most
            least = Counter() if scope.is_named else least
            with suppress(AssertionError):
                eventually(lambda: least <= self._billed(scope), 30)  # noqa: B023
            assert least <= self._billed(scope) <= most, (self._name, scope, self._taken)

    def check_that_the_cap_is_free(self) -> None:
        """In an outage, once all is billed."""
        whole = {"workspace": self._unused[0], "amounts": {OUTPUT: CAP}, "after_ms": 200}
        if self._fate == "lives on":
            eventually(lambda: "key" in self.remote("open", client="c", scope="cap", **whole), 10)

    def _open_scopes(self) -> list[Scope]:
        return [scope for scope in self._scopes if scope.is_open]

    def _step(self, step: str, scope: Scope | None = None, **fields: object) -> Any:
        result = self.remote(step, **{"scope": scope and scope.workspace} | fields)
        self._taken.append((step, scope and self._scopes.index(scope), fields, result))
        assert result != "error", self._taken
        return result

    def _open(self, *, grows_from_cap: bool = False) -> None:
        workspace = self._unused[-1]
        steps = [{OUTPUT: 4 * RESERVED}] if grows_from_cap else [None, {OUTPUT: RESERVED}]
        opened = self.remote(
            "open",
            client="c",
            scope=workspace,
            workspace=workspace,
            amounts={INPUT: RESERVED, OUTPUT: RESERVED},
            model="large",
            per_million={kind: price * 10**6 for kind, price in PRICES.items()},
            grow_by=self._random.choice(steps),
            after_ms=200 if self._is_frozen else 1_000 if grows_from_cap else 60_000,
            ttl_ms=600_000,
        )
        self._taken.append(opened)
        assert "key" in opened or self._is_frozen, self._taken
        if "key" in opened:
            scope = Scope(self._unused.pop(), opened["key"], opened["result"] == "unchecked")
            self._scopes.append(scope)
            if self._is_frozen:
                self._in_this_outage.append(scope)
                self._check_cap()

    def _work_in(self, scope: Scope) -> None:
        pick, call, was_let = self._random, scope.call, False
        amount = pick.choice([1, 3, 12, 70])
        match pick.choice(["use", "use", "model", "model", "model", "other", "other", "end"]), call:
            case "use", _:
                was_let = self._step("use", scope, amounts={OUTPUT: amount}) == "ok"
                scope.exact[OUTPUT] += amount
            case "model", None:
                scope.call = Call(pick.randint(5, 30), pick.random() < 0.5)
                self._step("call", scope, prompt="word" * scope.call.prompt)
            case "model", Call():
                for _ in range(pick.randint(1, 4)):
                    call.words += 1
                    self._step("heard", scope, text=" yes")
                    if call.has_running_usage:
                        self._step("used", scope, usage=[call.prompt, 0, call.words])
            case "other", None:
                scope.exact[OUTPUT] += amount
                self._step("set", scope, amounts={OUTPUT: scope.exact[OUTPUT]})
            case "other", Call():
                self._finish(scope, call)
            case _:
                self._end(scope)
        if scope in self._in_this_outage and scope.exact[OUTPUT] > scope.share:
            if was_let and not call:
                self._check_cap()
            scope.share = scope.exact[OUTPUT]
        scope.share = max(scope.share, scope.work()[OUTPUT])

    def _end_after_growth(self, scope: Scope) -> None:
        """Its share of the cap is then above its bill."""
        self._step("use", scope, amounts={OUTPUT: RESERVED - 1})
        scope.exact[OUTPUT] += RESERVED - 1
        time.sleep(1.5)
        self._end(scope)

    def _begin_drain(self) -> None:
        """A model that begins to answer after the exit hook must leave its prompt on the hold."""
        self._open()
        self._step("drain")
        scope = self._scopes[-1]
        scope.call = Call(self._random.randint(5, 30), has_running_usage=False)
        self._step("call", scope, prompt="word" * scope.call.prompt)
        eventually(lambda: self._billed(scope)[INPUT] >= scope.work()[INPUT], 30)

    def _finish(self, scope: Scope, call: Call) -> None:
        """The usage may be above or below the estimates."""
        pick = self._random
        prompt = call.prompt + (0 if call.has_running_usage else pick.randint(-4, 4))
        output = pick.randint(max(1, call.words if call.has_running_usage else 1), call.words + 3)
        cached = pick.choice([0, prompt // 2])
        if output < call.words and not (self._is_frozen or scope.is_unchecked):
            # Time for a report that the usage will fall below.
            time.sleep(1)
        if cached or not call.words or (call.words > 1 and not call.has_running_usage):
            scope.sure_input += prompt - cached
        self._step("used", scope, usage=[prompt, cached, output])
        scope.exact += Counter({INPUT: prompt - cached, CACHED: cached, OUTPUT: output})
        scope.call = None

    def _end(self, scope: Scope) -> None:
        assert self._step(self._random.choice(["end", "fail"]), scope) == "ok", self._taken
        scope.is_open = False
        self._check_lines(scope)

    def _check_lines(self, scope: Scope) -> None:
        """A restore bills each key's highest totals, and no report of a key that was released."""
        lines = [json.loads(it) for it in self._step("lines", scope)]
        released = {it["key"] for it in lines if it["op"] == "release"}
        by_key: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for line in (it for it in lines if it["key"] not in released or it["op"] == "commit"):
            by_key[line["key"]] |= Counter({it: line["amounts"].get(it, 0) for it in KINDS})
        assert sum(by_key.values(), Counter()) == scope.work(), (self._name, scope, self._taken)

    def _check_cap(self) -> None:
        unbilled = sum(max(it.work()[OUTPUT], RESERVED * it.is_open) for it in self._in_this_outage)
        assert unbilled <= CAP, (self._name, self._taken)

    def _meet_fate(self) -> None:
        if self._fate == "has a full disk":
            for scope in self._open_scopes():
                self._end(scope)
        if self._fate in ("closes", "has a full disk"):
            named, self._is_closed = self._step("close", client="c"), True
            assert self._fate != "closes" or not named, self._taken
            for scope in self._scopes:
                scope.is_named = scope.workspace in named
            return
        for scope in self._open_scopes():
            # More than any earlier report, which a frozen cluster could not show.
            self._step("use", scope, amounts={OUTPUT: scope.share + 1})
            scope.exact[OUTPUT] += scope.share + 1
            with suppress(AssertionError):
                eventually(lambda: self._is_safe(scope), 30)  # noqa: B023
            assert self._is_safe(scope), (self._name, scope, self._taken)
        self.await_tidy_folder()
        (self.remote.kill if self._fate == "is killed" else self.remote.terminate)()
        self._is_dead = True

    def _is_safe(self, scope: Scope) -> bool:
        totals = [it["amounts"] for it in map(json.loads, self.bills()) if it["key"] == scope.key]
        totals += [] if self._is_frozen else [self._billed(scope)]
        return any(scope.sure() <= Counter(each) for each in totals)

    def _billed(self, scope: Scope) -> Counter[str]:
        """With what an open hold will bill when it expires. Bills are read first, as they last."""
        rows = self._cluster.ask("GET", f"/v1/workspaces/{scope.workspace}/usage")["usage"]
        billed = Counter({row["name"]: row["used"] + row["overage"] for row in rows})
        key = {"workspace": scope.workspace, "key": scope.key}
        found = self._cluster.ask("POST", "/v1/lookup", key)
        is_pending = found.get("hold") == "open" and scope.is_open
        return billed + Counter(found.get("reported") if is_pending else None)


@pytest.mark.parametrize("seed", SEEDS)
def test_work_is_billed_once_or_named(seed: int, cluster: Cluster, tmp_path: Path) -> None:
    with ExitStack() as stack:
        callers, heirs = [], []
        for language, fate in CALLERS:
            callers.append(Caller(language, fate, seed, cluster, tmp_path))
            stack.callback(callers[-1].remote.kill)
            heirs += [callers[-1].remote] if fate == "closes" else []
        threads = stack.enter_context(ThreadPoolExecutor(len(callers)))
        list(threads.map(Caller.start, callers))
        for phase in range(PHASES):
            with cluster.frozen(*cluster.nodes) if phase % 2 else nullcontext():
                list(threads.map(Caller.take_phase, callers, [phase] * len(callers)))
        for heir in heirs:
            heir("client", client="heir", timeout_ms=60_000)
        pick = random.Random(seed)
        for caller in callers:
            caller.await_tidy_folder()
            bills = sorted(caller.bills()) * 2
            for bill in pick.sample(bills, len(bills)):
                settled = pick.choice(heirs)("settle", client="heir", bill=bill)
                assert settled in ("committed", "reported"), bill
        list(threads.map(Caller.check_bills, callers))
        with cluster.frozen(*cluster.nodes):
            list(threads.map(Caller.check_that_the_cap_is_free, callers))
