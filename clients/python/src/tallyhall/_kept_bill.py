"""A bill in a spool. It has a scope's totals, and all three clients read its JSON.

Any of a scope's bills may be settled by anybody, at any time and in any order. Together they bill
the highest totals once.
"""

import json
from dataclasses import asdict, dataclass, replace
from datetime import UTC, datetime, timedelta
from typing import Any

from tallyhall._answers import Amounts, Answer, Labels, check_amounts
from tallyhall._call import Call
from tallyhall._calls import BUILD
from tallyhall._resending import Resender, Steps
from tallyhall._scope_log import record_key
from tallyhall._tally import KEY_SECONDS, beyond


@dataclass(frozen=True)
class KeptBill:
    workspace: str
    key: str
    amounts: Amounts
    began_at: str
    unchecked: bool
    # Its work may go on, so settling it must not end its hold.
    running: bool = False
    subject: str | None = None
    member: str | None = None
    labels: Labels | None = None

    def text(self) -> str:
        return json.dumps({name: it for name, it in asdict(self).items() if it is not None})

    def settle(self, resender: Resender) -> Steps[Answer]:
        """A meter without a limit keeps the bill refused, but holds up no other."""
        answer = yield from self._settle(resender)
        if answer.meter and self.amounts.get(answer.meter):
            others = replace(self, amounts={**self.amounts, answer.meter: 0})
            if any(others.amounts.values()):
                yield from others.settle(resender)
        return answer

    def _settle(self, resender: Resender) -> Steps[Answer]:
        if self.unchecked:
            # Its reserve may have made a hold, or may still be on its way.
            answer = yield from resender.steps(BUILD.release(self.workspace, self.key))
            if answer.status != "conflict":
                return (yield from self._record(resender)) if answer else answer
        ending: dict[str, Any] = {"ttl": 0.001} if self.running else {"final": True}
        report = BUILD.report(self.workspace, self.key, self.amounts, **ending)
        answer = yield from resender.steps(self._dated(report))
        if answer.status not in ("not_found", "conflict"):
            return answer
        return (yield from self._record(resender))

    def _record(self, resender: Resender) -> Steps[Answer]:
        """A key that has other totals of the scope passes the rest on to its own record key."""
        key, rest = self.key, self.amounts
        while rest := {meter: amount for meter, amount in rest.items() if amount}:
            key = record_key(key)
            record = BUILD.record(
                self.workspace, rest, key=key, subject=self.subject, member=self.member,
                labels=self.labels,
            )  # fmt: skip
            answer = yield from resender.steps(self._dated(record))
            if answer.status not in ("mismatch", "voided"):
                return answer
            if not (found := (yield from resender.steps(BUILD.lookup(self.workspace, key)))):
                return found
            # Only a record has billed this scope's work. Any other call has merely taken the key.
            rest = beyond(rest, found.amounts if found.committed and not found.hold else {})
        return Answer("committed", key)

    def _dated(self, call: Call) -> Call:
        """Until its keys may be forgotten, it needs no time, which any restore would refuse."""
        if datetime.now(UTC) - datetime.fromisoformat(self.began_at) < timedelta(0, KEY_SECONDS):
            del call.body["first_sent_at"]
        else:
            call.body["first_sent_at"] = self.began_at
        return call


def workspace_in(text: str | bytes) -> str:
    try:
        return str(json.loads(text)["workspace"])
    except (TypeError, ValueError, KeyError, RecursionError):
        return ""


def settle(resender: Resender, text: str | bytes) -> Steps[Answer]:
    try:
        bill = KeptBill(**json.loads(text.decode() if isinstance(text, bytes) else text))
        check_amounts("amounts", bill.amounts)
        if not (isinstance(bill.key, str) and isinstance(bill.unchecked, bool)):
            raise TypeError("key must be text, and unchecked true or false")
        if not datetime.fromisoformat(bill.began_at).tzinfo:
            raise ValueError("began_at needs a time zone")
        BUILD.record(bill.workspace, bill.amounts, labels=bill.labels)
    except (TypeError, ValueError, RecursionError) as problem:
        return Answer("invalid", message=f"this is not a bill from a spool: {problem}")
    return (yield from bill.settle(resender))
