"""A scope's bills, as the lines that `tallyhall restore --work` reads."""

import json
from datetime import UTC, datetime
from typing import Any

from tallyhall._answers import Answer, Bill

_MAX_LINES = 1_000


class ScopeLog:
    """One line for each key and time of billing. The scope's lock guards it."""

    def __init__(self) -> None:
        self.admitted_at: datetime | None = None
        self.lines: dict[object, dict[str, Any]] = {}

    def text(self, due: Bill | None) -> list[str]:
        lines = [*self.lines.values(), *([self._line(due, None)] if due else [])]
        return [json.dumps(line, default=datetime.isoformat) for line in lines]

    def released(self, hold: Bill) -> None:
        """The hold is gone, and its reports billed nothing."""
        self.lines = {None: self._line(hold, Answer("released")) | {"op": "release"}}

    def add(self, bill: Bill, answer: Answer | None) -> None:
        """Answers may come in any order. Without one, the bill may have been made."""
        place = (bill.key, answer.decided_at if answer else "unanswered")
        old = self.lines.get(place, {"amounts": {}})
        if sum(bill.amounts.values()) >= sum(old["amounts"].values()):
            if len(self.lines) >= _MAX_LINES:
                self.lines.popitem()
            self.lines[place] = old | self._line(bill, answer)

    def _line(self, bill: Bill, answer: Answer | None) -> dict[str, Any]:
        line: dict[str, Any] = {"workspace": bill.workspace, "key": bill.key, "op": bill.call}
        line["amounts"] = bill.amounts
        if answer is None:
            at = datetime.now(UTC) if bill.call == "record" else self.admitted_at
            return line | {"decided_at": at, "answered": False}
        line["decided_at"] = answer.decided_at or self.admitted_at
        return line | ({"shortfall": answer.shortfall} if answer.status == "committed" else {})
