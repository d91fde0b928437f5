"""What the cluster has said of a scope, as the lines that `tallyhall restore --work` reads."""

import hashlib
import json
from dataclasses import replace
from datetime import UTC, datetime
from typing import Any

from tallyhall._answers import UNDECIDED, Amounts, Answer, Bill

RECORD_PREFIX = "record:"
_MAX_LINES = 1_000
# The fields of its reserve that a scope's bills, records and lines repeat.
DETAILS = ("subject", "member", "labels")


def record_key(key: str) -> str:
    """The key under which work is recorded if the hold of `key` was released or is missing."""
    return RECORD_PREFIX + hashlib.sha256(key.encode()).hexdigest()


def was_released(answer: Answer) -> bool:
    """By a report's answer. A hold that is released after its expiry keeps that state."""
    return answer.status == "conflict" and answer.hold in ("released", "expired")


def billed_by(answer: Answer) -> Amounts:
    return answer.billed or answer.amounts


class ScopeLog:
    """One line for each key and time of billing. The scope's lock guards it."""

    def __init__(
        self, workspace: str, key: str, reserved: Amounts, details: dict[str, Any]
    ) -> None:
        self.workspace, self.key, self.reserved = workspace, key, reserved
        self.details = details
        self.admitted_at: datetime | None = None
        self.expires_at: datetime | None = None
        self.lines: dict[object, dict[str, Any]] = {}
        # The final totals, if running reports were above them.
        self.lowered_to: Amounts | None = None

    def heard(self, op: str, answer: Answer) -> None:
        """Answers may come in any order."""
        if answer.allowed:
            self.admitted_at = answer.decided_at
        if answer.expires_at:
            self.expires_at = max(self.expires_at or answer.expires_at, answer.expires_at)
        is_release = op == "release" and (answer or answer.status in UNDECIDED)
        stands_in = op == "record" and str(answer.key).startswith(RECORD_PREFIX)
        is_gone = (stands_in and answer) or (self.lowered_to and was_released(answer))
        if is_release or (is_gone and "release" not in self.lines):
            # The hold is gone, and its reports billed nothing.
            self.lines = {"release": self._line("release", self.key, self.reserved)}
        if answer.status in ("reported", "committed"):
            if op == "report" and answer.status == "committed":
                # A restore has brought the hold back.
                self.lines.pop("release", None)
            place, totals = (answer.key, answer.decided_at), billed_by(answer)
            if op == "report" and answer.decided_at and not self.lines:
                # A restore needs the time of a hold that expired before its first report.
                self.lines[self.key, None] = self._line(op, self.key, dict.fromkeys(totals, 0))
            old = self.lines.get(place, {"amounts": {}})
            if sum(totals.values()) >= sum(old["amounts"].values()):
                # A later report has the work of an earlier one, but each record has its own.
                if len(self.lines) >= _MAX_LINES and op == "report":
                    self.lines.popitem()
                self.lines[place] = old | self._line(op, answer.key, totals, answer.decided_at)
                if answer.status == "committed":
                    self.lines[place]["shortfall"] = answer.shortfall

    def unanswered(self, bill: Bill) -> dict[str, Any]:
        if self.lowered_to and "release" in self.lines and bill.call == "report":
            bill = replace(bill, call="record", key=record_key(self.key))
        at = datetime.now(UTC) if bill.call == "record" else None
        return self._line(bill.call, bill.key, bill.amounts, at) | {"answered": False}

    def text(self, due: list[Bill]) -> list[str]:
        lines = [*self.lines.values(), *map(self.unanswered, due)]
        if self.lowered_to and all(it["op"] == "report" and "shortfall" not in it for it in lines):
            # A restore then releases the hold and records this, unless its backup has billed it.
            commit = self._line("commit", self.key, self.lowered_to) | {"answered": False}
            lines = [self._line("release", self.key, self.reserved), commit]
        return [json.dumps(line, default=datetime.isoformat) for line in lines]

    def _line(
        self, op: str, key: str | None, amounts: Amounts, at: datetime | None = None
    ) -> dict[str, Any]:
        call = {"workspace": self.workspace, "key": key, "op": op, "amounts": amounts}
        return call | self.details | {"decided_at": at or self.admitted_at}
