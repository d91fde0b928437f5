"""When an impatient client may send for the workspaces that a full node has refused."""

import time

from tallyhall._answers import Answer

_LONGEST_PAUSE_SECONDS = 2.0


class Pace:
    """Only a node's word sets it, since fewer calls do not shorten every slow trip."""

    def __init__(self, client_timeout: float, most_calls: int) -> None:
        self.workspaces: set[str] = set()
        self.batch_size = self._most_calls = most_calls
        self._timeout = client_timeout
        self._paused_until = 0.0

    def due_at(self, unanswered_since: float | None) -> float:
        """One batch at a time, unless nobody waits for the last any more."""
        if unanswered_since is None:
            return self._paused_until
        return max(self._paused_until, unanswered_since + self._timeout)

    def heard_full(self, calls_in_a_turn: int, workspace: str, answer: Answer) -> None:
        self.batch_size = min(calls_in_a_turn, self._most_calls)
        if answer.status == "busy":
            self.workspaces.add(workspace)
            pause = min((answer.retry_after_ms or 0) / 1000, _LONGEST_PAUSE_SECONDS)
            self._paused_until = time.monotonic() + pause

    def end(self) -> None:
        self.workspaces.clear()
        self.batch_size = self._most_calls
