"""Holds all that callers were told of one key against how that key ended."""

from math import inf

from ..check.faults import CLOCK_SECONDS
from ..check.report import Report
from ..features.book import METER
from ..history import Attempt, Json, seconds

PROMISES = {
    "statuses": "each call ends in a way that it may",
    "current": "a hold that is called open still is",
}
_STATUSES = {
    "charge": ("allowed", "denied", "voided"),
    "reserve": ("allowed", "denied", "voided"),
    "commit": ("committed", "expired", "conflict", "not_found"),
    "release": ("released",),
    "extend": ("extended", "expired", "conflict", "not_found"),
}
OPS = tuple(_STATUSES)
_KEPT_SECONDS = 2


class Key:
    def __init__(self, tries: list[Attempt], found: Json) -> None:
        self._tries, self._found = tries, found
        self.openings = [it for it in tries if it.op in ("charge", "reserve")]
        self.request = self.openings[0].request
        self.amount: int = self.request["amounts"][METER]
        self.decision: str | None = found.get("decision")
        self.billed: int = found.get("billed", {}).get(METER, 0)
        self._makers = [it for it in self.openings if not it.refused and not _finishes(it)]
        self.sent = min((it.sent for it in self._makers), default=inf)
        self.known = min((it.ended for it in self.openings if it.answered), default=inf)
        self._ended = min((it.ended for it in tries if _shows_end(it)), default=inf)
        expiry = seconds(found["expires_at"]) if "expires_at" in found else inf
        self.freed = min(self._ended, expiry + CLOCK_SECONDS)
        """By when its hold had stopped counting."""
        commits = (it.ended for it in tries if it.status == "committed")
        self.counted = min(commits, default=inf) if "hold" in found else self.known
        """By when its bill was in the usage."""

    def judge(self, report: Report) -> None:
        for it in self._tries:
            report.count("statuses", client_of(it))
            right = not it.answered or it.status in _STATUSES[it.op]
            report.expect("statuses", right, "the call cannot end so", it)
        self._judge_decision(report)
        self._judge_bill(report)
        self._judge_hold(report)

    def _expect(self, report: Report, promise: str, holds: bool, why: str, *first: Attempt) -> None:
        if not holds:
            report.breach(promise, f"{why}; it ended as {self._found}", [*first, *self._tries])

    def _judge_decision(self, report: Report) -> None:
        answers = [it for it in self.openings if it.answered]
        decided = self.decision in ("allowed", "denied")
        for it in answers:
            report.count("P4" if _finishes(it) else "P3", client_of(it))
            same = it.status == self.decision and (
                not decided
                or seconds(it.answer["decided_at"]) == seconds(self._found["decided_at"])
            )
            self._expect(report, "P3" if self.decision else "P2", same, "it was told otherwise", it)
        if answers:
            report.count("P2")
            report.count("P1")
            firsts = sum(it.status == "allowed" and not it.answer.get("replayed") for it in answers)
            self._expect(report, "P1", firsts <= 1, "two answers were the first")
        for it in self.openings:
            if it.refused and it.sent < self.sent:
                report.count("P6", client_of(it))
        if decided:
            latest = min(self.known, seconds(self._found["decided_at"]) + CLOCK_SECONDS)
            finished = not self._makers and any(
                it.answered for it in self.openings if _finishes(it)
            )
            why = "only refused or finish-only calls can have decided it"
            self._expect(report, "P6", self.sent < latest, why)
            self._expect(report, "P4", not finished, why)

    def _judge_bill(self, report: Report) -> None:
        commits = [it for it in self._tries if it.op == "commit"]
        due = self.amount if (self.openings[0].op, self.decision) == ("charge", "allowed") else 0
        if commits and all(it.refused for it in commits):
            report.count("P6", "commits")
        if self._found.get("hold") == "committed":
            able = [it for it in commits if it.in_doubt or it.status == "committed"]
            self._expect(report, "P6", bool(able), "every commit said that it changed nothing")
            due = commits[0].request["amounts"][METER] if commits else -1
        self._expect(report, "P1", self.billed == due, f"{due} was due")
        for it in self._tries:
            if _shows_end(it):
                told = it.answer.get("hold", it.status)
                ends = (told, "expired", None) if it.status == "released" else (told,)
                self._expect(
                    report, "P2", self._found.get("hold") in ends, "it ended otherwise", it
                )

    def _judge_hold(self, report: Report) -> None:
        opens = [it for it in self._tries if _shows_open(it)]
        late = [it.ended for it in self.openings if it.in_doubt]
        for it in self.openings:
            if it.op == "reserve" and it.status == "allowed":
                kept = any(0 < it.sent - ended < _KEPT_SECONDS for ended in late)
                if it.sent > self._ended:
                    report.count("current", f"ended, {'after a timeout' if kept else 'in time'}")
                elif kept:
                    report.note("current", "open, after a timeout")
        for it in opens:
            expiry = seconds(it.answer["expires_at"])
            earlier = (seconds(o.answer["expires_at"]) for o in opens if o.ended < it.sent)
            over = it.sent > min(self._ended, expiry + CLOCK_SECONDS)
            self._expect(report, "current", not over, "it had ended", it)
            extended = expiry < max(earlier, default=0)
            self._expect(report, "current", not extended, "it had been extended", it)


def client_of(attempt: Attempt) -> str:
    return attempt.node.rpartition(" ")[0] or "http"


def _finishes(attempt: Attempt) -> bool:
    return "finish_only" in attempt.request


def _shows_open(attempt: Attempt) -> bool:
    return attempt.status == "extended" or attempt.answer.get("hold") == "open"


def _shows_end(attempt: Attempt) -> bool:
    if attempt.status == "allowed":
        return attempt.answer.get("hold") not in ("open", None)
    return attempt.status in ("committed", "released", "expired")
