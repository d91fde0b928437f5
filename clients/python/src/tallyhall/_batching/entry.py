"""A request that waits or is under way, and the attempts that share its answer."""

import json
import time
from dataclasses import dataclass, field, replace
from typing import Protocol

from tallyhall._answers import UNDECIDED, Answer
from tallyhall._call import Call

_REPLAYABLE = {"allowed", "denied", "voided", "committed", "expired"}
# Beyond its deadline, for the answer that its request's own timeout gives an attempt.
LATE_ANSWER_SECONDS = 0.1


class Waiter(Protocol):
    """A future. One that was cancelled is done."""

    def done(self) -> bool: ...
    def set_result(self, result: Answer, /) -> None: ...
    def set_exception(self, exception: Exception, /) -> None: ...


@dataclass(slots=True, eq=False)
class Attempt:
    """One try of a call. Times are on the monotonic clock.

    `in_doubt` says that an earlier try may take effect. Joining another attempt can set it.
    `timeouts` counts the call's tries that a node took and did not answer in time.
    If it has no answer at `copy_at`, a copy goes to another node.
    """

    call: Call
    content: str
    headers: dict[str, str]
    send_by: float
    deadline: float
    in_doubt: bool
    timeouts: int = 0
    copy_at: float | None = None
    dropped: bool = False
    was_copied: bool = False
    joined_after_send: bool = False
    waiter: Waiter = field(init=False)

    def drop(self, why: str) -> None:
        """Ends an attempt that was never sent."""
        self.dropped = True
        self.end(Answer("busy", self.call.key, why))

    def seconds_to_wait(self) -> float:
        return self.deadline + LATE_ANSWER_SECONDS - time.monotonic()

    def unanswered(self) -> Answer:
        return Answer("unknown", self.call.key, "no answer came in time")

    def end(self, answer: Answer) -> None:
        if not self.waiter.done():
            self.waiter.set_result(answer)

    def copy(self) -> "Attempt":
        copy = Attempt(self.call, self.content, self.headers, self.send_by, self.deadline, False)
        copy.waiter, self.was_copied = _OnlyIfDecided(self), True
        return copy


def resolves_doubt(answer: Answer, call: Call) -> bool:
    """True if the answer also binds a late attempt. `clients/conformance/doubts.csv` has each."""
    if answer.status == "conflict" and not call.is_read:
        return call.is_decision and call.op != "refund"
    return call.is_read or bool(answer) or answer.status in ("denied", "voided", "expired")


def workspace_of(call: Call) -> str:
    workspace = call.workspace
    return workspace if isinstance(workspace, str) else ""


class _OnlyIfDecided:
    """A copy that fails or is refused leaves the original to wait for its own answer."""

    def __init__(self, original: Attempt) -> None:
        self._original = original

    def done(self) -> bool:
        return self._original.waiter.done()

    def set_result(self, answer: Answer) -> None:
        if answer.status not in UNDECIDED and resolves_doubt(answer, self._original.call):
            self._original.end(answer)

    def set_exception(self, _: Exception) -> None:
        pass


class Entry:
    __slots__ = ("attempts", "call", "content", "headers", "in_doubt", "sent", "workspace")

    def __init__(self, attempt: Attempt) -> None:
        self.call, self.content, self.headers = attempt.call, attempt.content, attempt.headers
        self.workspace = workspace_of(self.call)
        self.attempts = [attempt]
        self.in_doubt = attempt.in_doubt
        self.sent = False

    def is_worth_joining(self) -> bool:
        """A resend could not share a hold's state or bill, and has no time to ask again."""
        return not self.sent or bool(self.attempts) or self.call.op not in ("reserve", "commit")

    def is_same_request(self, call: Call) -> bool:
        return _identity(self.call) == _identity(call)

    def join(self, attempt: Attempt) -> None:
        attempt.joined_after_send = self.sent
        self.attempts.append(attempt)
        self.in_doubt |= attempt.in_doubt
        for each in self.attempts:
            each.in_doubt = self.in_doubt

    def expire(self, now: float) -> bool:
        """Ends the attempts that have run out of time. True if any other still waits."""
        waiting = []
        for attempt in self.attempts:
            if not self.sent and now >= attempt.send_by:
                attempt.drop("time ran out while the call waited in the client")
            elif now >= attempt.deadline:
                attempt.end(attempt.unanswered())
            elif not attempt.waiter.done():
                waiting.append(attempt)
        self.attempts = waiting
        return bool(waiting)

    def end(self, answer: Answer) -> list[Attempt]:
        """Answers the attempts, and returns those that must ask again."""
        unanswered = []
        for attempt in self.attempts:
            if not self._speaks_for(attempt, answer):
                unanswered.append(attempt)
            elif answer.status in _REPLAYABLE and attempt.call is not self.call:
                attempt.end(replace(answer, replayed=True))
            else:
                attempt.end(answer)
        return unanswered

    def _speaks_for(self, attempt: Attempt, answer: Answer) -> bool:
        if attempt.joined_after_send:
            # A refusal, or a hold's state or bill, may have changed before the attempt began.
            shows_hold = self.call.op == "commit" or (self.call.op == "reserve" and answer.allowed)
            return answer.status in UNDECIDED or (not shows_hold and answer.status in _REPLAYABLE)
        if answer.status == "too_old":
            return attempt.call.body.get("first_sent_at") == self.call.body.get("first_sent_at")
        return True


def _identity(call: Call) -> str:
    """As JSON, because in Python 1, 1.0 and True are equal."""
    return json.dumps([call.op, call.body | {"first_sent_at": 0, "finish_only": 0}], sort_keys=True)
