"""Every client keeps serving through an outage, and bills once. unchecked.csv has the cases."""

import hashlib
import json
import os
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cluster import Cluster, eventually
from remote import COMMANDS, Remote, options_in, table

ROWS = table("unchecked.csv")
OTHERS = {"elsewhere": "-other", "unlimited": "-unlimited"}


class Case:
    def __init__(self, row: list[str], cluster: Cluster, own: Remote, heir: Remote, root: Path):
        self.name, spool, steps, billed = row
        self.phases = [phase.strip() for phase in steps.split("|")]
        self.failure: Exception | None = None
        self._billed, self._cluster, self._own, self._heir = int(billed), cluster, own, heir
        self._id = uuid.uuid4().hex
        self._workspace, self._labels = self._id, {"note": 'a "\\" é😀'}
        self._folder, self._handed = root / self._id, root / f"{self._id}.jsonl"
        self._handed.touch()
        self._open: list[str] = []
        self._planted = 0
        place = {"folder": str(self._folder)} if "folder" in spool else {"file": str(self._handed)}
        self._settings = {"client": self._id, "at_most": {"tokens": 20}} | place
        # A scope that fails closed waits for its whole timeout.
        own("client", **self._settings, timeout_ms=500 if "unknown closed" in steps else 60_000)
        self._put("tokens", 100)
        if "calls" in steps:
            self._put("calls", 100, meter="calls")
        cluster.put(f"{self._id}-other", "tokens", 100, "lifetime", "tokens")

    def run(self, action: Callable[[], None]) -> None:
        try:
            if not self.failure:
                action()
        except Exception as failure:
            self.failure = failure

    def take_phase(self, index: int) -> None:
        for step in filter(None, "".join(self.phases[index : index + 1]).split("; ")):
            try:
                self._take(step.split(), is_frozen=index % 2 == 1)
            except AssertionError as failure:
                failure.add_note(f"in the step: {step}")
                raise

    def check_bill(self) -> None:
        eventually(lambda: self._figures()[0] >= self._billed and not self._figures()[1])
        eventually(lambda: len([*self._folder.glob("*")]) == self._planted)
        assert self._figures() == (self._billed, 0)

    def _take(self, words: list[str], *, is_frozen: bool) -> None:
        own, ask, where = self._own, self._cluster.ask, f"/v1/workspaces/{self._workspace}"
        call = {"client": self._id, "workspace": self._workspace}
        match words:
            case ["open", amount, result, *rest]:
                options, scope = options_in(rest), uuid.uuid4().hex
                opened = own(
                    "open",
                    **call
                    | {"workspace": self._id + "".join(OTHERS.get(it, "") for it in options)},
                    scope=scope,
                    amounts={"tokens": int(amount)},
                    plain="plain" in options,
                    after_ms=None if "closed" in options else 200 if is_frozen else 60_000,
                    ttl_ms=5_000 if "brief" in options else 600_000,
                    key=options.get("key"),
                    grow_by={"tokens": int(amount)} if "grows" in options else None,
                    subject=options.get("subject"),
                    labels={"note": "x" * 65} if "long" in options else self._labels,
                )
                # A reserve that never left is `busy`, and Java throws what others call `invalid`.
                assert (
                    opened["result"].replace("busy", "unknown").replace("invalid", "error")
                    == result
                )
                if "key" in opened:
                    self._planted += "unlimited" in options
                    self._open.append(scope)
                    self._last = {"key": opened["key"], "amounts": {"tokens": int(amount)}}
            case ["use", amount, *result]:
                used = own("use", scope=self._open[-1], amounts={"tokens": int(amount)})
                assert used == ("busy" if result else "ok")
            case ["set", amount]:
                assert own("set", scope=self._open[-1], amounts={"tokens": int(amount)}) == "ok"
            case ["squat", amount]:
                key = "record:" + hashlib.sha256(self._last["key"].encode()).hexdigest()
                charge = {"workspace": self._workspace, "amounts": {"tokens": int(amount)}}
                assert ask("POST", "/v1/charge", charge | {"key": key})["key"] == key
            case ["close", "named"]:
                assert own("close", client=self._id) == [f"{self._id}-other"]
            case ["denied"]:
                eventually(lambda: self._hold()[0] == "denied")
            case ["end" | "fail" as how]:
                assert own(how, scope=self._open.pop()) == "ok"
            case ["charge", amount, status, *rest]:
                amounts = {"calls" if "calls" in rest else "tokens": int(amount)}
                subject = options_in(rest).get("subject")
                assert own("charge", **call, amounts=amounts, subject=subject) == status
            case ["fill"]:
                own.limit_files(20)
            case ["suspend"]:
                assert own("suspend", **call) == "ok"
            case ["suspended"]:
                assert ask("PUT", where, {"suspended": True})["suspended"]
            case ["limit", size]:
                self._put("tokens", int(size))
            case ["each", size]:
                self._put("each", int(size), per="subject")
            case ["kept", amount]:
                wanted = {"tokens": int(amount)}
                eventually(lambda: wanted in [json.loads(it)["amounts"] for it in self._bills()])
            case ["billed", amount]:
                eventually(lambda: self._figures() == (int(amount), 0))
            case ["held", amount]:
                assert self._figures() == (0, int(amount))
            case ["emptied"]:
                eventually(lambda: not self._bills())
            case ["restart"]:
                self._heir("client", **self._settings, timeout_ms=60_000)
            case ["settle", status, *backwards]:
                self._heir("client", client=self._id, timeout_ms=60_000)
                bills = self._bills()[:: -1 if backwards else 1]
                assert {self._heir("settle", client=self._id, bill=it) for it in bills} == {status}
            case ["plant", kind]:
                self._plant(kind)
            case ["reported", status]:
                eventually(lambda: status in self._logged().lower())
            case ["late", "closed"]:
                late = {"workspace": self._workspace, "labels": self._labels} | self._last
                eventually(lambda: self._hold() in (("voided", None), ("allowed", "released")))
                assert ask("POST", "/v1/reserve", late).get("hold") != "open"
            case _:
                raise ValueError(f"no step is called {words}")

    def _hold(self) -> tuple[str | None, str | None]:
        lookup = {"workspace": self._workspace, "key": self._last["key"]}
        found = self._cluster.ask("POST", "/v1/lookup", lookup)
        return found.get("decision"), found.get("hold")

    def _plant(self, kind: str) -> None:
        began = datetime.now(UTC) - timedelta(days=3 * (kind == "old"))
        amounts = {"tokens": 1} | ({"images": 1} if kind == "partial" else {})
        bill = {"workspace": self._workspace, "key": "old", "amounts": amounts}
        text = json.dumps(bill | {"began_at": began.isoformat(), "unchecked": True})
        draft = self._folder / "planted"
        draft.write_text(text[:-9] if kind == "junk" else text)
        os.utime(draft, (0, 0))
        draft.rename(draft.with_suffix(".json"))
        self._planted += 1

    def _logged(self) -> str:
        return "".join(it for it in self._own.log.read_text().splitlines() if self._id in it)

    def _bills(self) -> list[str]:
        bills = self._handed.read_text().split("\n")[:-1]
        for file in self._folder.glob("*.json"):
            with suppress(FileNotFoundError):
                bills.append(file.read_text())
        return bills

    def _put(self, name: str, size: int, **more: str) -> None:
        body = {"limit": size, "period": "lifetime", "meter": "tokens"} | more
        path = f"/v1/workspaces/{self._workspace}/limits/{name}"
        assert self._cluster.ask("PUT", path, body)["status"] == "ok"

    def _figures(self) -> tuple[int, int]:
        rows = self._cluster.ask("GET", f"/v1/workspaces/{self._workspace}/usage")["usage"]
        row = next(each for each in rows if each["name"] == "tokens")
        return row["used"] + row["overage"], row["held"]


@pytest.fixture(scope="module")
def outcomes(
    cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, list[Case]]]:
    """All cases of all clients share the same two outages."""
    root, languages = tmp_path_factory.mktemp("spools"), [*COMMANDS]
    own, doomed, cramped, heirs = (
        {it: Remote(it, cluster, root / f"{it} {role}.log") for it in languages}
        for role in ("own", "doomed", "cramped", "heir")
    )

    def cases_of(language: str) -> list[Case]:
        heir = heirs[languages[languages.index(language) - 1]]
        roles = {"killed": doomed, "full": cramped}
        remotes = [roles.get(row[1].split()[-1], own)[language] for row in ROWS]
        return [Case(row, cluster, it, heir, root) for row, it in zip(ROWS, remotes, strict=True)]

    def for_all(action: Callable[[Case], None]) -> None:
        def in_turn(some: list[Case]) -> None:
            for case in some:
                case.run(lambda: action(case))  # noqa: B023

        list(threads.map(in_turn, cases.values()))

    try:
        with ThreadPoolExecutor(len(languages)) as threads:
            cases = dict(zip(languages, threads.map(cases_of, languages), strict=True))
            for index in range(max(row[2].count("|") for row in ROWS) + 1):
                with cluster.frozen(*cluster.nodes) if index % 2 else nullcontext():
                    for_all(lambda case: case.take_phase(index))  # noqa: B023
                    for remote in doomed.values() if index == 1 else []:
                        remote.kill()
            for_all(Case.check_bill)
        yield cases
    finally:
        for remote in [*own.values(), *doomed.values(), *cramped.values(), *heirs.values()]:
            remote.kill()


@pytest.mark.parametrize("language", COMMANDS)
@pytest.mark.parametrize("index", range(len(ROWS)), ids=[row[0] for row in ROWS])
def test_the_table(outcomes: dict[str, list[Case]], language: str, index: int) -> None:
    if failure := outcomes[language][index].failure:
        raise failure
