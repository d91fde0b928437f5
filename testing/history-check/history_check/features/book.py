"""What became of each key and setting, and between which moments."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from ..check.faults import CLOCK_SECONDS
from ..check.report import Report
from ..history import Attempt, History, Json, seconds

METER = "tokens"
PROMISES = {"outcomes": "each call has one outcome, of a right kind"}
Bounds = tuple[float, float]
_OUTCOMES = {
    "charge": ("allowed", "denied"),
    "gate": ("allowed", "denied"),
    "reserve": ("allowed", "denied"),
    "record": ("committed",),
    "commit": ("committed", "expired"),
    "release": ("released",),
    "refund": ("refunded",),
    "grant": ("granted", "invalid"),  # Credit can expire before its grant gets through.
    "take_back": ("taken_back",),
}
_LASTING = ("status", "decided_at", "amount", "amounts", "period_start", "suspended")


@dataclass
class Call:
    """All attempts of one call. It took effect between `sent` and `ended`."""

    sent: float
    outcome: Attempt

    @property
    def ended(self) -> float:
        return self.outcome.ended

    @property
    def stamp(self) -> float:
        return seconds(self.outcome.answer["decided_at"])


class Work:
    """A key's decision, with the end of its hold and its refund."""

    def __init__(self, call: Call, end: Call | None, refund: Call | None) -> None:
        self.outcome, self.request = call.outcome, call.outcome.request
        self.sent, self.ended, self.stamp = call.sent, call.ended, call.stamp
        self.allowed = call.outcome.decision == "allowed"
        self.amount: int = self.request["amounts"][METER]
        self.billed = self.amount if self.allowed else 0
        self.settling, self.settled = call.sent, call.ended
        self.refund = refund
        self.refunded: int = refund.outcome.answer["amounts"][METER] if refund else 0
        if self.allowed and call.outcome.op == "reserve":
            expiry = seconds(call.outcome.answer["expires_at"]) - CLOCK_SECONDS
            self.settling = min(expiry, end.sent if end else inf)
            self.settled = end.ended if end else inf
            self.billed = 0
            if end and end.outcome.status == "committed":
                self.billed = end.outcome.request["amounts"][METER]

    def least(self, first: float, last: float, lasting: bool = True) -> int:
        """What it surely used or held throughout a span. A concurrent limit is not `lasting`."""
        if not self.allowed or first < self.ended:
            return 0
        return min(self._sizes(first, last, lasting))

    def most(self, first: float, last: float, lasting: bool = True) -> int:
        if not self.allowed or last < self.sent:
            return 0
        return max(self._sizes(first, last, lasting))

    def _sizes(self, first: float, last: float, lasting: bool) -> Iterator[int]:
        if first <= self.settled:
            yield self.amount
        if last >= self.settling:
            yield self.billed if lasting else 0


class Book:
    def __init__(self, history: History, report: Report) -> None:
        self._restarts = [fault for fault in history.faults if fault.fault == "kill_all"]
        self._attempts: dict[tuple[str, str | None], list[Attempt]] = defaultdict(list)
        tries: dict[tuple[str, str, str], list[Attempt]] = defaultdict(list)
        for it in sorted(history.attempts, key=lambda it: it.sent):
            self._attempts[it.op, None].append(it)
            if workspace := it.request.get("workspace"):
                self._attempts[it.op, workspace].append(it)
                if it.op in _OUTCOMES and "key" in it.request:
                    tries[it.op, workspace, it.request["key"]].append(it)
        self._calls = {name: call for name, it in tries.items() if (call := _call(it, report))}
        self.works: dict[str, list[Work]] = defaultdict(list)
        for (op, workspace, key), call in self._calls.items():
            if op in ("charge", "gate", "reserve", "record"):
                commit, release, refund = (
                    self._calls.get((it, workspace, key)) for it in ("commit", "release", "refund")
                )
                self.works[workspace].append(Work(call, commit or release, refund))

    def workspaces(self, kind: str) -> list[str]:
        return sorted({name for _, name in self._attempts if name and name.startswith(f"{kind}-")})

    def attempts(self, op: str, workspace: str | None = None) -> list[Attempt]:
        return self._attempts.get((op, workspace), [])

    def calls(self, op: str, workspace: str) -> list[Call]:
        """Those that took effect."""
        found = (call for name, call in self._calls.items() if name[:2] == (op, workspace))
        return [call for call in found if call.outcome.status != "invalid"]

    def rows(self, who: Json, name: str) -> list[tuple[Attempt, Json]]:
        """Each reading of a workspace's, subject's or member's counter."""
        level = "member/" if "member" in who else "subject/" if "subject" in who else ""
        return [
            (read, row)
            for read in self.attempts(f"{level}usage", who["workspace"])
            if who.items() <= read.request.items()
            for row in read.answer.get("usage", ())
            if row["name"] == name
        ]

    def setting(
        self, initial: int, changes: list[tuple[Attempt, int]]
    ) -> Callable[[float, float], Bounds]:
        """The least and most that it can have been in a span, if its changes came in turn.

        A change in doubt may arrive at any time until every node has been killed.
        """
        changes = [(it, value) for it, value in changes if not it.refused]
        acknowledged = [(it.sent, it.ended) for it, _ in changes if it.status == "ok"]

        def replaced(after: float) -> float:
            return min((ended for sent, ended in acknowledged if sent >= after), default=inf)

        spans = [(-inf, replaced(-inf), initial)]
        for it, value in changes:
            restarts = (fault.ended for fault in self._restarts if fault.began > it.sent)
            arrived = min(restarts, default=inf) if it.in_doubt else it.ended
            spans.append((it.sent, replaced(arrived), value))

        def bounds(first: float, last: float) -> Bounds:
            values = [value for since, until, value in spans if since <= last and first <= until]
            return min(values), max(values)

        return bounds


def _call(tries: list[Attempt], report: Report) -> Call | None:
    answered = [it for it in tries if it.answered]
    report.count("outcomes")
    if not answered or answered[0].status not in _OUTCOMES[tries[0].op]:
        report.breach("outcomes", "the call has no outcome that it may have", reversed(tries))
        return None
    same = all(it.answer.get(f) == answered[0].answer.get(f) for it in answered for f in _LASTING)
    report.expect("outcomes", same, "a resend got another outcome", *answered)
    return Call(next(it.sent for it in tries if not it.refused), answered[0])
