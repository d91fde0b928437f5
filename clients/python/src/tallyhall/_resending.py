"""When to send, wait and give up. It does no I/O, so both clients run the same rules."""

import json
import math
import random
import time
from collections.abc import Callable, Generator
from typing import TYPE_CHECKING, Any, TypeVar

from tallyhall._answers import UNDECIDED, Answer
from tallyhall._batching.entry import Attempt, resolves_doubt
from tallyhall._call import Call

if TYPE_CHECKING:
    from tallyhall._tracing import Tracing

# Any timeout would be too late for a running report or a short hold, or too early for a far leader.
COPY_SECONDS = 0.2
_FINISH_SECONDS = 2.0
_FIRST_PAUSE_SECONDS = 0.01
_MAX_PAUSE_SECONDS = 0.5
# A shorter attempt would probably time out, and end `unknown` instead of `busy`.
_MIN_ATTEMPT_SECONDS = 0.05
# For the same reason an attempt waits in the client for only this share of its time.
_MAX_SHARE_UNSENT = 0.9

_encode = json.JSONEncoder(separators=(",", ":")).encode

Outcome = TypeVar("Outcome")
# Yields an attempt and is sent its answer, or yields seconds to sleep.
Steps = Generator[Attempt | float, Any, Outcome]


class RefusedInDoubt(Answer):
    """The `unknown` of a call whose later attempt was refused."""

    refusal: Answer


class Resender:
    def __init__(self, timeout: float) -> None:
        if not timeout > 0:
            raise ValueError("timeout must be a positive number of seconds")
        self.timeout = timeout
        self.listener: Callable[[Call, Answer], None] | None = None
        self.tracing: Tracing | None = None

    def steps(
        self,
        call: Call,
        at_most: float = math.inf,
        is_wanted: Callable[[], bool] | None = None,
        tracing: "Tracing | None" = None,
    ) -> Steps[Answer]:
        """A call is resent for `at_most` seconds, and only while it `is_wanted`.

        Such a call keeps a hold open. Repeats do no harm, so an overdue attempt at it is copied.
        A reserve that is given a time is left in doubt, since its scope goes on without it.
        """
        steps, tracing = self._steps(call, at_most, is_wanted), tracing or self.tracing
        return tracing.around(call, steps) if tracing else steps

    def _steps(
        self, call: Call, at_most: float, is_wanted: Callable[[], bool] | None
    ) -> Steps[Answer]:
        if call.segments and (problem := call.problem()):
            return Answer("invalid", call.key, problem)
        answer = yield from _resend(call, min(self.timeout, at_most), is_wanted, in_doubt=False)
        if answer.status == "unknown" and call.op in ("charge", "reserve") and at_most == math.inf:
            seconds = min(self.timeout, _FINISH_SECONDS)
            answer = yield from _resend(call.finish_only(), seconds, None, in_doubt=True)
        if self.listener:
            self.listener(call, answer.refusal if isinstance(answer, RefusedInDoubt) else answer)
        return answer


def _resend(
    call: Call, seconds: float, is_wanted: Callable[[], bool] | None, *, in_doubt: bool
) -> Steps[Answer]:
    deadline = time.monotonic() + seconds
    content = _encode(call.body) if call.method in ("POST", "PUT") else ""
    ticket = None
    backoff = _FIRST_PAUSE_SECONDS
    timeouts = 0
    sent = call.safe_for_proxies()
    while True:
        send_by = deadline - min(seconds, 3_600) * (1 - _MAX_SHARE_UNSENT)
        headers = _headers(call, ticket)
        copy_at = time.monotonic() + COPY_SECONDS if is_wanted else None
        attempt = Attempt(sent, content, headers, send_by, deadline, in_doubt, timeouts, copy_at)
        answer: Answer = yield attempt
        timeouts = attempt.timeouts
        in_doubt = attempt.in_doubt or answer.status == "unknown"
        # A node may turn an attempt away while another takes its copy.
        in_doubt |= attempt.was_copied and answer.status in UNDECIDED
        if answer.status not in UNDECIDED:
            if not in_doubt or resolves_doubt(answer, call):
                return answer
            break
        # A ticket is used at once, since any later change would overtake it.
        ticket, pause = None if ticket else answer.ticket, 0.0
        if not ticket:
            asked = (answer.retry_after_ms or 0) / 1000
            pause = max(asked, random.uniform(backoff / 2, backoff))
            backoff = min(2 * backoff, _MAX_PAUSE_SECONDS)
        seconds = deadline - time.monotonic() - pause
        if attempt.dropped or seconds < _MIN_ATTEMPT_SECONDS:
            break
        yield pause
        if is_wanted and not is_wanted():
            break
    if in_doubt and answer.status != "unknown":
        message = (
            "the outcome is unknown: an earlier attempt may still take effect, though a later "
            f"one was refused ({answer.status}: {answer.message}); resend the same key"
        )
        if answer.status in UNDECIDED:
            return Answer("unknown", call.key, message)
        unknown = RefusedInDoubt("unknown", call.key, message)
        unknown.refusal = answer
        return unknown
    return answer


def _headers(call: Call, ticket: str | None) -> dict[str, str]:
    """So that a late copy of a change of limit cannot undo a later change."""
    if not call.is_change:
        return {}
    ticketing = {"Tallyhall-Ticket": ticket or "none", "Prefer": "ticket-ok"}
    return {"Idempotency-Key": str(call.change_key), **ticketing}
