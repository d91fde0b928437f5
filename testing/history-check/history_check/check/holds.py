"""The life of a reservation, and what settling any other key must answer."""

from ..history import Attempt, seconds
from .faults import CLOCK_SECONDS, Timeline
from .keys import SETTLING, Key, Span
from .report import Report

EXPIRY_SECONDS = 1.0
_ENDINGS = ("committed", "released", "expired")
_CALL_THAT_ENDS = {"committed": "commit", "released": "release"}
_ANSWERS = {
    "committed": {"commit": "committed", "release": "conflict", "extend": "conflict"},
    "released": {"commit": "conflict", "release": "released", "extend": "conflict"},
    "expired": {"commit": "expired", "release": "released", "extend": "expired"},
    "never granted": {"commit": "conflict", "release": "released", "extend": "conflict"},
    "charged": dict.fromkeys(SETTLING, "mismatch"),
}


def _seen(attempt: Attempt) -> str | None:
    """The hold's state according to this answer."""
    if attempt.status in ("committed", "expired"):
        return attempt.status
    return "open" if attempt.status == "extended" else attempt.answer.get("hold")


def causes(key: Key) -> list[Attempt]:
    """The attempts that can have settled the hold."""
    ending = key.record["hold"]
    call = _CALL_THAT_ENDS.get(ending)
    return [a for a in key.attempts if a.op == call and (a.in_doubt or a.status == ending)]


def seen_ended(key: Key) -> float:
    """When an answer first showed that the hold was over."""
    seen = [a.ended for a in key.attempts if _seen(a) in _ENDINGS or a.status == "released"]
    return min(seen, default=float("inf"))


def ended(key: Key) -> Span:
    """When the hold stopped counting. One that expired unseen has a second's grace."""
    if key.record["hold"] in _CALL_THAT_ENDS:
        return Span(min(a.sent for a in causes(key) or key.attempts), seen_ended(key))
    expiry = seconds(key.record["expires_at"])
    return Span(expiry - CLOCK_SECONDS, max(expiry, key.known_at) + EXPIRY_SECONDS)


def freed(key: Key, timeline: Timeline) -> Span:
    """As `ended`, with the second by which a wrong clock may delay an expiry."""
    span = ended(key)
    if key.record["hold"] == "expired" and timeline.skewed(span.latest, margin=5):
        return Span(span.earliest, span.latest + CLOCK_SECONDS)
    return span


def judge(key: Key, report: Report) -> None:
    ending = key.record.get("hold")
    if ending is None:
        charge = key.decision != "voided" and any(a.op != "reserve" for a in key.opening[:1])
        _judge_answers(key, "charged" if charge else "never granted", report)
        if key.decision == "allowed" and any(a.op == "record" for a in key.opening[:1]):
            _judge_record(key, report)
    elif ending == "open":
        key.breach(report, "expiry", "the hold outlived the run")
    else:
        _judge_answers(key, ending, report)
        _judge_states(key, report)
        _judge_lifetime(key, report)
        if ending == "committed":
            _judge_commits(key, report)


def _judge_answers(key: Key, ending: str, report: Report) -> None:
    for attempt in key.attempts:
        if attempt.op in SETTLING and attempt.answered and attempt.status != "not_found":
            report.count("settling")
            still_open = attempt.status == "extended" and ending in _ENDINGS
            if attempt.status != _ANSWERS[ending][attempt.op] and not still_open:
                key.breach(report, "settling", f"not the answer for a key {ending}", attempt)


def _judge_states(key: Key, report: Report) -> None:
    ending = key.record["hold"]
    if ending in _CALL_THAT_ENDS and not causes(key):
        key.breach(report, "P6", f"{ending}, but by no attempt that can have done so")
    elif ending == "expired":
        statuses = {a.status for a in key.attempts if a.op in _CALL_THAT_ENDS.values()}
        if statuses & {"moving", "busy"}:
            report.count("P6", "settlements dropped")
        if "not_found" in statuses:
            report.note("P6", "commits dropped after not_found")
    over = seen_ended(key)
    for attempt in key.attempts:
        seen = _seen(attempt)
        if (seen == "open" and attempt.sent > over) or (seen in _ENDINGS and seen != ending):
            key.breach(report, "settling", f"seen {seen}, but it ended {ending}", attempt)


def _judge_lifetime(key: Key, report: Report) -> None:
    expiry = seconds(key.record["expires_at"])
    ttl = key.opening[0].request.get("ttl_ms", 60_000) / 1000 if key.opening else 0
    least = most = key.decided_at + ttl
    for attempt in key.attempts:
        if attempt.op == "extend" and (attempt.in_doubt or attempt.status == "extended"):
            asked = attempt.request["ttl_ms"] / 1000
            landed = attempt.ended if attempt.answered else key.closing.sent
            most = max(most, landed + asked + CLOCK_SECONDS)
            if attempt.answered:
                report.count("extend")
                promised = seconds(attempt.answer["expires_at"])
                least = max(least, promised, attempt.sent + asked - CLOCK_SECONDS)
    if not least - 0.0005 <= expiry <= most + 0.0005:
        key.breach(report, "extend", "expires_at is not what the calls asked for")

    span = ended(key)
    if key.record["hold"] == "expired":
        report.count("expiry")
        for attempt in key.attempts:
            early = _seen(attempt) == "expired" and attempt.ended < span.earliest
            if early or (_seen(attempt) == "open" and attempt.sent > span.latest):
                key.breach(report, "expiry", "did not expire on time", attempt)
    elif span.earliest > max(expiry, key.known_at) + EXPIRY_SECONDS:
        key.breach(report, "expiry", "settled long after its expiry")


def _judge_commits(key: Key, report: Report) -> None:
    held, charged = key.record["amounts"], key.record["committed"]
    answers = [a for a in key.attempts if a.status == "committed"]
    if len(causes(key)) > 1:
        report.count("P1", "commits")
    if sum(not a.answer.get("replayed") for a in answers) > 1:
        key.breach(report, "P1", "committed twice", *answers)
    for attempt in causes(key):
        asked = attempt.request.get("amounts") or held
        if any(not min(held[m], asked[m]) <= charged[m] <= asked[m] for m in held):
            key.breach(report, "shortfall", "charged another amount than was asked", attempt)
        elif attempt.answered and not _adds_up(key, attempt, asked):
            key.breach(report, "shortfall", "the answer is not what was charged", attempt)


def _judge_record(key: Key, report: Report) -> None:
    report.count("record", "fell short" if "shortfall" in key.record else None)
    for attempt in [key.closing, *(a for a in key.opening if a.status == "committed")]:
        if not _adds_up(key, attempt, key.record["amounts"]):
            key.breach(report, "record", "the answer is not the work that was reported", attempt)


def _adds_up(key: Key, attempt: Attempt, asked: dict[str, int]) -> bool:
    """Whether the answer agrees with the closing lookup, and that with the work."""
    charged, short = key.record.get("committed", {}), key.record.get("shortfall", {})
    return (
        attempt.answer.get("committed", attempt.answer["amounts"]) == charged
        and attempt.answer.get("shortfall", {}) == short
        and all(charged.get(meter, 0) + short.get(meter, 0) == n for meter, n in asked.items())
    )
