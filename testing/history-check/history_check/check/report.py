"""Counts how often each promise was put to the test, and keeps the evidence of each breach."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime

from ..history import Attempt, Fault, Json, line

PROMISES = {
    "P1": "a key is charged at most once",
    "P2": "what was acknowledged survives crashes",
    "P3": "a resent key gets its first decision",
    "P4": "finish-only never charges, and stays true",
    "P5": "used + held stays within the limit",
    "P6": "what says that nothing changed is true",
    "P7": "reads are current, and used never falls",
    "P8": "no wrong denial",
    "P9": "wrong disks and clocks break nothing",
    "statuses": "each status has its HTTP code and fields",
    "echo": "an answer repeats its workspace and key",
    "batch": "a batch answers each call alone, in order",
    "replays": "a repeated answer is marked, and the same",
    "marks": "replayed says who made the outcome",
    "mismatch": "another call or amount is a mismatch",
    "too_old": "an old unknown key is not taken for new",
    "settling": "a hold ends one way, for good",
    "shortfall": "an excess is charged as far as it fits",
    "overage": "used + overage is each limit's work",
    "debt": "freed room repays overage before anything else",
    "record": "a record counts all its work, once",
    "owner": "one owner of an open hold goes ahead",
    "extend": "a hold lives as long as was asked",
    "expiry": "a hold ends on time, and frees its budget",
    "holds": "the list of holds is the open ones",
    "check": "check tells whether amounts fit now",
    "include_usage": "usage is read after the decision",
    "changes": "a change binds once, when acknowledged",
    "cuts": "a cut falls as far as used + held lets it",
    "grants": "a grant adds exactly once",
    "if_version": "one change wins each version",
    "deletes": "a deleted limit refuses, and keeps its usage",
    "replace": "work lands on the old limit or the new",
    "windows": "a window has each period that ended in it",
    "periods": "each call counts in the period of its stamp",
    "final": "final comes soon, and used then stays",
    "recovery": "the cluster heals and answers for every key",
}
_REQUIRED = [name for name in PROMISES if name.startswith("P")]
_SHOWN = 3
_EVIDENCE = 8
_SUMMARY_LINES = 14
_JSON_WIDTH = 300


@dataclass(frozen=True)
class Breach:
    why: str
    evidence: list[Attempt]

    def __str__(self) -> str:
        return self.why + "\n" + "".join(f"    {line(attempt)}" for attempt in self.evidence)

    def in_brief(self, faults: list[Fault]) -> list[str]:
        """The reason, with the fault that its first request followed, and a line for each."""
        sent = self.evidence[0].sent if self.evidence else 0
        last = max((f for f in faults if f.began <= sent), key=lambda f: f.began, default=None)
        when = f"; {sent - last.began:.1f} s after {last.fault} {last.target}" if last else ""
        distinct = {id(attempt): attempt for attempt in self.evidence}.values()
        return [" ".join(self.why.split()) + when, *map(_in_brief, distinct)]


def _in_brief(attempt: Attempt) -> str:
    def short(body: Json) -> str:
        return json.dumps(body, separators=(",", ":"))[:_JSON_WIDTH]

    news = {name: it for name, it in attempt.answer.items() if attempt.request.get(name) != it}
    sent = datetime.fromtimestamp(attempt.sent, UTC).time().isoformat("milliseconds")
    return (
        f"    {sent} +{attempt.ended - attempt.sent:.3f} {attempt.node} "
        f"{attempt.op} {short(attempt.request)} {attempt.code or '-'} {short(news)}"
        f"{' resent' if attempt.resent else ''}"
    )


class Report:
    def __init__(
        self, promises: dict[str, str] = PROMISES, required: list[str] = _REQUIRED
    ) -> None:
        self._promises = promises
        self._required = required
        self.exercised: Counter[str] = Counter()
        self.details: dict[str, Counter[str]] = defaultdict(Counter)
        self.broken: dict[str, list[Breach]] = defaultdict(list)

    def count(self, promise: str, detail: str | None = None) -> None:
        """Notes a case in which the promise was at stake."""
        self.exercised[promise] += 1
        if detail:
            self.note(promise, detail)

    def note(self, promise: str, detail: str) -> None:
        """A case that is too easy to reach to show that a run tested the promise."""
        self.details[promise][detail] += 1

    def breach(self, promise: str, why: str, evidence: Iterable[Attempt] = ()) -> None:
        self.broken[promise].append(Breach(why, list(evidence)[:_EVIDENCE]))

    def expect(self, promise: str, holds: bool, why: str, *evidence: Attempt) -> None:
        if not holds:
            self.breach(promise, why, evidence)

    @property
    def unexercised(self) -> list[str]:
        return [name for name in self._required if not self.exercised[name]]

    @property
    def passed(self) -> bool:
        """A cluster that refused everything would break nothing, so that fails too."""
        return not self.broken and not self.unexercised

    def __str__(self) -> str:
        lines = [f"{name}: {why}" for name, found in self.broken.items() for why in found[:_SHOWN]]
        lines.append(f"{'promise':60}{'exercised':>10}{'broken':>8}")
        for name, meaning in self._promises.items():
            counts = f"{self.exercised[name]:10,}{len(self.broken.get(name, ())):8,}"
            details = ", ".join(f"{n:,} {what}" for what, n in sorted(self.details[name].items()))
            lines.append(f"{name:14}{meaning:46}{counts}  {details}".rstrip())
        return "\n".join(lines)

    def verdict(self, faults: list[Fault]) -> str:
        """Short enough for the end of a log, which may be all that is kept of a run."""
        lines = []
        for name, found in self.broken.items():
            why, *requests = found[0].in_brief(faults)
            lines.append(f"BROKEN {name}, first of {len(found):,}: {why}")
            lines += requests[: max(0, _SUMMARY_LINES // len(self.broken) - 1)]
        if self.unexercised:
            lines.append(f"Never exercised: {', '.join(self.unexercised)}")
        return "\n".join([*lines, "PASSED" if self.passed else "FAILED"])
