"""A scope's bills, as the lines that `tallyhall restore --work` reads."""

import json
from datetime import UTC, datetime
from typing import Any

from tallyhall._answers import UNDECIDED, Answer, Bill

_MAX_LINES = 1_000


class ScopeLog:
    """One line for each key and time of billing. The scope's lock guards it."""

    def __init__(self) -> None:
        self.admitted_at: datetime | None = None
        self._lines: dict[tuple[str, object], dict[str, Any]] = {}

    @property
    def decided_at(self) -> datetime | None:
        times = [line["decided_at"] for line in self._lines.values()]
        return times[-1] if times else self.admitted_at

    def lines(self) -> list[str]:
        return [json.dumps(line, default=datetime.isoformat) for line in self._lines.values()]

    def released(self, hold: Bill) -> None:
        """The hold is gone, and its reports billed nothing."""
        self._lines = {(hold.key, None): self._line(hold, None) | {"op": "release"}}

    def unanswered(self, bill: Bill) -> None:
        at = datetime.now(UTC) if bill.call == "record" else None
        self._lines[bill.key, "unanswered"] = self._line(bill, at) | {"answered": False}

    def answered(self, bill: Bill, answer: Answer) -> None:
        """Answers may come in any order. A refusal leaves no line."""
        line, place = self._line(bill, answer.decided_at), (bill.key, answer.decided_at)
        line |= {"shortfall": answer.shortfall} if answer.status == "committed" else {}
        waiting = self._lines.get((bill.key, "unanswered"))
        if waiting and answer.status not in UNDECIDED and _rank(line)[0] >= _rank(waiting)[0]:
            del self._lines[bill.key, "unanswered"]
        if answer and _rank(line) >= _rank(self._lines.get(place, line)):
            if len(self._lines) >= _MAX_LINES:
                self._lines.popitem()
            self._lines[place] = line

    def _line(self, bill: Bill, at: datetime | None) -> dict[str, Any]:
        call = {"workspace": bill.workspace, "key": bill.key, "op": bill.call}
        return {**call, "amounts": bill.amounts, "decided_at": at or self.admitted_at}


def _rank(line: dict[str, Any]) -> tuple[int, bool]:
    return sum(line["amounts"].values()), "shortfall" in line
