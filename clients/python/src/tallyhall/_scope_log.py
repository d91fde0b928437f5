"""A scope's calls, as the lines that `tallyhall restore --work` reads."""

import json
from datetime import UTC, datetime
from typing import Any

from tallyhall._answers import UNDECIDED, Amounts, Answer
from tallyhall._call import Call


class ScopeLog:
    """Its tally's lock guards it."""

    def __init__(self, workspace: str, reserved: Amounts) -> None:
        self.admitted_at: datetime | None = None
        self._workspace = workspace
        self._reserved = reserved
        self._lines: dict[str | None, dict[str, Any]] = {}

    @property
    def decided_at(self) -> datetime | None:
        times = [line["decided_at"] for line in self._lines.values()]
        return times[-1] if times else self.admitted_at

    def sent(self, call: Call) -> None:
        self._lines[call.key] = {
            "workspace": self._workspace,
            "key": call.key,
            "op": call.op,
            "amounts": call.body.get("amounts", self._reserved),
            "decided_at": datetime.now(UTC) if call.op == "record" else self.admitted_at,
        }

    def found_hold_gone(self, commit: Call) -> None:
        self._lines[commit.key] |= {"op": "release", "amounts": self._reserved}

    def answered(self, call: Call, answer: Answer) -> None:
        """Work whose call is undecided keeps its line, since it may have been billed."""
        if answer.status == "committed":
            line = self._lines[call.key]
            line["decided_at"] = answer.decided_at or line["decided_at"]
            line["shortfall"] = answer.shortfall
        elif not answer and answer.status not in UNDECIDED:
            self._lines.pop(call.key, None)

    def lines(self) -> list[str]:
        return [_json(line) for line in self._lines.values()]


def _json(line: dict[str, Any]) -> str:
    has_outcome = line["op"] == "release" or "shortfall" in line
    marked = line if has_outcome else line | {"answered": False}
    return json.dumps(marked, default=datetime.isoformat)
