"""What each answer must look like on its own."""

from collections.abc import Iterator
from dataclasses import replace

from ..history import Attempt, seconds
from .faults import Timeline
from .report import Report

DECISIONS = ("allowed", "denied", "voided")
_RESEND = ("message", "retry_after_ms")
_SHAPES: dict[str, tuple[int, tuple[str, ...]]] = {
    "allowed": (200, ("decided_at",)),
    "denied": (429, ("decided_at", "limit", "resets_at")),
    "voided": (410, ()),
    "committed": (200, ("amounts",)),
    "released": (200, ()),
    "extended": (200, ("expires_at",)),
    "expired": (410, ()),
    "conflict": (409, ("message",)),
    "mismatch": (422, ("message",)),
    "found": (200, ("decision", "amounts", "decided_at")),
    "granted": (200, ("amount", "period_start")),
    "ok": (200, ()),
    "moving": (503, _RESEND),
    "busy": (503, _RESEND),
    "unknown": (504, _RESEND),
    "no_limit": (404, ("message",)),
    "not_found": (404, ("message",)),
    "too_old": (410, ("message",)),
    "invalid": (400, ("message",)),
}
_NEW_KEY = (*DECISIONS, "mismatch", "no_limit", "too_old")
_ON_HOLD = ("expired", "conflict", "mismatch", "not_found")
_POSSIBLE = {
    "charge": _NEW_KEY,
    "reserve": (*_NEW_KEY, "conflict"),
    "record": ("committed", "voided", "mismatch", "no_limit", "too_old"),
    "commit": ("committed", *_ON_HOLD),
    "extend": ("extended", *_ON_HOLD),
    "release": ("released", "conflict", "mismatch"),
    "lookup": ("found", "not_found"),
    "check": ("allowed", "denied", "no_limit"),
    "batch": ("ok",),
    "usage": ("ok",),
    "holds": ("ok",),
    "get": ("ok", "not_found"),
    "put": ("ok", "conflict", "mismatch"),
    "delete": ("ok", "conflict", "mismatch", "not_found"),
    "grant": ("granted", "mismatch", "not_found"),
}
_FIELDS = {"op", "workspace", "key", "amounts", "ttl_ms"}
_ECHOED = ("charge", "reserve", "record", "commit", "extend", "release", "lookup", "check", "grant")


def judge(attempts: list[Attempt], timeline: Timeline, report: Report) -> Iterator[Attempt]:
    """Yields each well-formed call to a workspace, with batches taken apart."""
    for attempt in attempts:
        if attempt.op not in _POSSIBLE:
            continue
        attempt = _shaped(attempt, report)
        if attempt.op == "batch":
            yield from _unpack(attempt, report)
        else:
            _judge_echo(attempt, report)
            _judge_age(attempt, timeline, report)
            yield attempt


def _shaped(attempt: Attempt, report: Report) -> Attempt:
    """A misshapen answer is reported, and from then on counts as lost."""
    if attempt.status in ("lost", "unsent"):
        return attempt
    report.count("statuses")
    code, fields = _SHAPES.get(attempt.status, (0, ()))
    if attempt.decision == "allowed":
        fields += ("decided_at",)
    if (
        attempt.code in (code, None)
        and all(field in attempt.answer for field in fields)
        and (not attempt.answered or attempt.status in _POSSIBLE[attempt.op])
        and (attempt.code != 503 or attempt.retry_after is not None)
        and (attempt.retry_after is None or attempt.retry_after.isdigit())
    ):
        return attempt
    report.breach("statuses", "not an answer that this call can have", [attempt])
    return replace(attempt, answer={"status": "lost"})


def _unpack(batch: Attempt, report: Report) -> Iterator[Attempt]:
    calls = batch.request["requests"]
    answers = batch.answer.get("answers", []) if batch.answered else [batch.answer] * len(calls)
    if len(answers) != len(calls):
        report.breach("batch", f"{len(answers)} answers to {len(calls)} calls", [batch])
        answers = [{"status": "lost"}] * len(calls)
    for index, (call, answer) in enumerate(zip(calls, answers, strict=True)):
        attempt = replace(batch, op=call["op"], request=call, answer=answer, code=None)
        attempt.resent = batch.resent >> index & 1
        misspelt = bool(call.keys() - _FIELDS)
        if batch.answered:
            _judge_echo(attempt, report)
        if batch.answered and not batch.closing:
            report.count("batch", "invalid" if misspelt else None)
        if attempt.answered and misspelt != (attempt.status == "invalid"):
            report.breach("batch", "invalid is not in the place of the bad call", [attempt])
        elif not misspelt:
            yield _shaped(attempt, report)


def _judge_echo(attempt: Attempt, report: Report) -> None:
    if attempt.op in _ECHOED and attempt.status not in ("lost", "unsent"):
        report.count("echo", None if attempt.answered else "undecided")
        echo = [attempt.answer.get(field) for field in ("workspace", "key")]
        sent = [attempt.request.get(field) for field in ("workspace", "key")]
        unread = attempt.status == "busy" and echo == [None, None]
        report.expect("echo", echo == sent or unread, "not the request's", attempt)


def _judge_age(attempt: Attempt, timeline: Timeline, report: Report) -> None:
    """Callers give an old age only to unknown keys, and never one that is near a retention."""
    since = attempt.request.get("first_sent_at")
    hours = (attempt.sent - seconds(since)) / 3600 if since else 0
    if attempt.status == "too_old" or (attempt.decision in DECISIONS and hours > 1):
        retentions = timeline.retention_hours(attempt)
        report.count("too_old", f"{attempt.decision} at {hours:.0f} h")
        right = any((hours > kept) == (attempt.status == "too_old") for kept in retentions)
        report.expect("too_old", right, "age misjudged", attempt)
