"""The history file, the only thing that recorder and checker share: one JSON object a line."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
VERSION = 2


@dataclass(slots=True)
class Attempt:
    """One HTTP request. Times are seconds since 1970 on the recorder's machine."""

    op: str
    """A decision, `batch`, `usage`, `grant`, `put`, `delete`, `get`, `export` or an admin call."""
    request: Json
    """The body, together with what went into the path, the query and the headers."""
    sent: float
    ended: float
    answer: Json
    """The body; or the status `unsent` (no connection) or `lost` (no answer)."""
    code: int | None = None
    retry_after: str | None = None
    node: str = ""
    closing: bool = False
    """Sent after the load had stopped and every node had been restarted."""
    resent: int = 0
    """The Tallyhall-Resent header: a bit for each call that may replay the node's own try."""

    @property
    def status(self) -> str:
        return str(self.answer.get("status"))

    @property
    def decision(self) -> str:
        """The status, or what a lookup calls it: a record that is committed is `allowed`."""
        return "allowed" if (self.op, self.status) == ("record", "committed") else self.status

    @property
    def refused(self) -> bool:
        return self.status in ("moving", "busy", "unsent")

    @property
    def in_doubt(self) -> bool:
        return self.status in ("unknown", "lost")

    @property
    def answered(self) -> bool:
        return not self.refused and not self.in_doubt


@dataclass(slots=True)
class Fault:
    """Something done to the cluster, until it had recovered."""

    fault: str
    target: str
    began: float
    ended: float
    problem: str | None = None
    """Why the cluster did not recover, if it did not."""


@dataclass
class History:
    attempts: list[Attempt] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)


def line(event: Attempt | Fault) -> str:
    return json.dumps({name: getattr(event, name) for name in event.__slots__}) + "\n"


def join(parts: Iterable[Path], file: Path) -> None:
    with file.open("w") as out:
        out.write(json.dumps({"version": VERSION}) + "\n")
        for part in parts:
            out.write(part.read_text())
            part.unlink()


def read(file: Path) -> History:
    with file.open() as lines:
        if json.loads(next(lines)) != {"version": VERSION}:
            raise ValueError(f"{file} is not a history of version {VERSION}")
        return parse(lines)


def parse(lines: Iterable[str]) -> History:
    history = History()
    for event in map(json.loads, lines):
        if "fault" in event:
            history.faults.append(Fault(**event))
        else:
            history.attempts.append(Attempt(**event))
    return history


def seconds(instant: str) -> float:
    return datetime.fromisoformat(instant).timestamp()


def instant(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat().replace("+00:00", "Z")
