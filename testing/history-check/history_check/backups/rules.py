"""Judges each restored cluster against the first one's history. Talks to no cluster."""

import itertools
from collections import Counter
from dataclasses import dataclass

from ..check.periods import FOREVER, Calendar
from ..check.report import Report
from ..history import Attempt, History, Json, seconds
from .jobs import METER, Job, Name, jobs_of, name_of, stand_in

PROMISES = {
    "runs": "backup and restore succeed without a fault",
    "private": "only its owner can read a backup",
    "kept": "what was acknowledged before is restored",
    "true": "a restored key is as it was decided",
    "usage": "usage is exactly the keys that are there",
    "work": "each line is billed once, in its period",
    "salvage": "no double bill, and low usage is named",
    "limits": "limits hold, and overage lies beyond them",
    "resends": "a resend replays, and charges nothing twice",
}
_REQUIRED = [name for name in PROMISES if name != "salvage"]
Period = tuple[str, str, float]
"""A workspace, a limit's name and a period's start."""


def check(history: History) -> Report:
    report = Report(PROMISES, _REQUIRED)
    attempts = history.attempts
    cuts = [index for index, attempt in enumerate(attempts) if attempt.op == "restore"]
    source = _Source(attempts[: min(cuts, default=len(attempts))])
    for run in (attempt for attempt in attempts if attempt.op == "backup"):
        _judge_run(run, report)
    for first, last in itertools.pairwise([*cuts, len(attempts)]):
        restore, asked = attempts[first], attempts[first + 1 : last]
        report.count("runs", "restores")
        report.expect("runs", restore.status == "ok", "a restore failed", restore)
        if restore.status == "ok":
            _Restored(source, restore, report).judge(asked)
    return report


def _judge_run(run: Attempt, report: Report) -> None:
    report.count("runs", f"backups {run.status}")
    if run.request["quiet"]:
        report.expect("runs", run.status == "ok", "a run failed without a fault", run)
    if "open_to_others" in run.answer:
        report.count("private")
        report.expect("private", not run.answer["open_to_others"], "others can read it", run)


class _Source:
    def __init__(self, attempts: list[Attempt]) -> None:
        self.jobs = jobs_of(attempts)
        self.puts = {_limit(a.request): a.request for a in attempts if a.op == "put"}
        self.grants = [a for a in attempts if (a.op, a.status) == ("grant", "granted")]
        self._calendars = {limit: Calendar.of(put) for limit, put in self.puts.items()}

    def period(self, limit: Name, instant: str | None) -> Period:
        start = self._calendars[limit].period(seconds(instant))[0] if instant else -FOREVER
        return *limit, start

    def totals(self, amounts: list[tuple[str, str, int]]) -> Counter[Period]:
        """Adds up (workspace, instant, amount) for each limit's periods."""
        totals: Counter[Period] = Counter()
        for workspace, instant, amount in amounts:
            for limit in self.puts:
                if limit[0] == workspace:
                    totals[self.period(limit, instant)] += amount
        return totals

    def size(self, limit: Name, by: float) -> int:
        granted = (g for g in self.grants if _limit(g.request) == limit and g.ended < by)
        return int(self.puts[limit]["limit"] + sum(g.request["amount"] for g in granted))


@dataclass
class _Reading:
    """All that a restored cluster said in one round of lookups and reads."""

    found: dict[Name, Json]
    rows: dict[Period, Json]


class _Restored:
    def __init__(self, source: _Source, restore: Attempt, report: Report) -> None:
        self._source = source
        self._restore = restore
        self._report = report
        self._began: float = restore.request["began"]
        self._with_work = bool(restore.request["work"])
        self._salvaged = restore.request["kind"] == "salvage"
        named = restore.answer.get("unsure_usage", ()) if self._salvaged else ()
        self._unsure = {source.period(_limit(row), row.get("period_start")) for row in named}
        self._work = source.totals(
            [(name[0], job.decided_at, job.work) for name, job in source.jobs.items() if job.work]
        )

    def judge(self, asked: list[Attempt]) -> None:
        before = self._reading([attempt for attempt in asked if not attempt.closing])
        after = self._reading([attempt for attempt in asked if attempt.closing])
        for name, job in self._source.jobs.items():
            self._judge_key(job, before.found.get(name), before.found.get(stand_in(name)))
        for call, answer in _calls(asked):
            if call["op"] in ("charge", "reserve", "record"):
                self._judge_resend(call, answer, before.found.get(name_of(call)))
        self._judge_usage(before, "usage")
        self._judge_usage(after, "resends")

    def _expect(self, promise: str, holds: bool, why: str, detail: str | None = None) -> None:
        self._report.count(promise, detail)
        if not holds:
            self._report.breach(promise, f"{why}, after the restore of {self._restore.request}")

    def _reading(self, asked: list[Attempt]) -> _Reading:
        lookups = {name_of(call): it for call, it in _calls(asked) if call["op"] == "lookup"}
        self._expect("runs", set(lookups) >= set(self._source.jobs), "some keys got no answer")
        rows = {
            self._source.period((read.request["workspace"], row["name"]), row["period_start"])
            if row["period_end"]
            else (read.request["workspace"], row["name"], -FOREVER): row
            for read in asked
            if read.op == "usage"
            for row in read.answer.get("usage", ())
        }
        return _Reading({name: it for name, it in lookups.items() if it["status"] == "found"}, rows)

    def _judge_key(self, job: Job, found: Json | None, recorded: Json | None) -> None:
        opening, settling = job.opening, job.settling
        why = f"{opening.answer}, then {settling and settling.answer}, is now {found}"
        same = found is not None and _is_decided_as(job, found)
        if opening.ended < self._began:
            self._expect("kept", same, why)
        if settling and settling.ended < self._began:
            self._expect("kept", _is_settled_as(settling, found or {}), why, "settlements")
        if self._with_work and job.work:
            billed = sum(_billed(it) for it in (found, recorded) if it) == job.work
            self._expect("work", billed or (self._salvaged and not found), why)
            if opening.ended < self._began < (settling or opening).sent:
                self._report.note("work", "open when the backup began")
        elif found:
            self._expect("true", same and _billed(found) in (0, job.work), why)

    def _judge_resend(self, call: Json, answer: Json, found: Json | None) -> None:
        job = self._source.jobs[name_of(call)]
        if not found:
            right = answer["status"] == "too_old"
        elif _is_decided_as(job, found) and job.opening.ended < self._began:
            right = answer.get("replayed", False) and all(
                answer.get(field) == job.opening.answer.get(field)
                for field in ("status", "decided_at", "amounts", "shortfall", "limit")
            )
        else:  # A line of work does not give all of the call that made its key.
            right = answer.get("replayed", False) or answer["status"] == "mismatch"
        self._expect("resends", right, f"{call} got {answer} beside {found}", answer["status"])

    def _judge_usage(self, reading: _Reading, promise: str) -> None:
        keys = [(name[0], it) for name, it in reading.found.items() if it["decision"] == "allowed"]
        billed = self._source.totals([(w, it["decided_at"], _billed(it)) for w, it in keys])
        held = self._source.totals([(w, it["decided_at"], _held(it)) for w, it in keys])
        for period in {*reading.rows, *self._work}:
            row = reading.rows.get(period, {"used": 0, "overage": 0, "held": 0})
            shown, done = row["used"] + row["overage"], self._work[period]
            why = f"{period} is {row}; keys have {billed[period]} billed, {held[period]} held"
            why += f", and the work was {done}"
            self._expect(promise, row["held"] == held[period], why)
            if self._salvaged:
                least = done if self._with_work else billed[period]
                low = period in self._unsure
                detail = "named as unsure" if period in self._unsure else None
                self._expect("salvage", shown <= done and (shown >= least or low), why, detail)
            else:
                self._expect(promise, shown == billed[period], why)
                if self._with_work:
                    self._expect("work", shown == done, why, "periods")
            if period in reading.rows:
                self._judge_limit(period, row)

    def _judge_limit(self, period: Period, row: Json) -> None:
        least, most = (self._source.size(period[:2], by) for by in (self._began, FOREVER))
        room = row["limit"] - row["used"] - row["held"]
        right = least <= row["limit"] <= most and room >= 0 and not (room and row["overage"])
        why = f"{period} is {row}, with a size from {least} to {most}"
        self._expect("limits", right, why, "with overage" if row["overage"] else None)


def _limit(message: Json) -> Name:
    return message["workspace"], message["name"]


def _calls(asked: list[Attempt]) -> list[tuple[Json, Json]]:
    return [
        (call, answer)
        for batch in asked
        if batch.op == "batch" and "answers" in batch.answer
        for call, answer in zip(batch.request["requests"], batch.answer["answers"], strict=True)
        if answer["status"] not in ("moving", "busy", "unknown")
    ]


def _is_decided_as(job: Job, found: Json) -> bool:
    opening = job.opening
    first = (opening.decision, opening.request["amounts"], job.decided_at)
    return first == (found["decision"], found["amounts"], found["decided_at"])


def _is_settled_as(settling: Attempt, found: Json) -> bool:
    answer = settling.answer
    if settling.status == "committed":
        commit = (answer["amounts"], answer.get("shortfall"))
        return commit == (found.get("committed"), found.get("shortfall"))
    return found.get("hold") in ("released", "expired")


def _billed(found: Json) -> int:
    if found["decision"] != "allowed":
        return 0
    if "hold" not in found:
        return int(found["amounts"][METER])
    return sum(found.get(part, {}).get(METER, 0) for part in ("committed", "shortfall"))


def _held(found: Json) -> int:
    return int(found["amounts"][METER]) if found.get("hold") == "open" else 0
