"""Counts a model's reply, whose exact usage comes last or not at all."""

from collections import Counter
from collections.abc import Mapping
from typing import Any

from tallyhall._reservations import AsyncReservation, Reservation

_BYTES_PER_TOKEN = 4
_TEXT_FIELDS = {"content", "text", "arguments", "refusal", "reasoning", "reasoning_content"}


class ModelCall:
    """One call of a model within a scope, which may have several, also at once.

    It counts `input_tokens`, `output_tokens`, and `cached_tokens` if the scope has that meter.
    """

    def __init__(self, hold: Reservation | AsyncReservation, prompt: object = "") -> None:
        """Make it once the model has taken the call. `prompt` is text, or messages."""
        self._hold, self._bytes = hold, 0
        self._exact: Counter[str] = Counter()
        self._estimated: Counter[str] = Counter()
        self._estimate("input_tokens", _tokens_in(_text_bytes(prompt)))

    def heard(self, output: object) -> None:
        """Estimates a piece of the reply. Raises `Refused` if the work must stop."""
        before, self._bytes = self._bytes, self._bytes + _text_bytes(output)
        self._estimate("output_tokens", _tokens_in(self._bytes) - _tokens_in(before))

    def used(self, input_tokens: int, cached_tokens: int, output_tokens: int) -> None:
        """The call's exact totals replace its estimates. The input includes what was cached."""
        hold = self._hold
        with hold._scope.lock:
            cached = min(cached_tokens, input_tokens) if "cached_tokens" in hold.totals else 0
            usage = Counter(
                input_tokens=input_tokens - cached,
                cached_tokens=cached,
                output_tokens=output_tokens,
            )
            kinds = [kind for kind in usage if kind in hold.totals]
            others = {k: hold.estimated[k] - hold.totals[k] - self._estimated[k] for k in kinds}
            more, self._exact = usage - self._exact, usage | self._exact
            self._estimated = Counter()
            hold.set({kind: hold.totals[kind] + more[kind] for kind in kinds})
            if rest := {kind: hold.totals[kind] + n for kind, n in others.items() if n > 0}:
                hold.estimate(rest)

    def openai(self, reply: Any) -> None:
        """Counts a chat completion of the `openai` package, or a chunk of one."""
        if usage := reply.usage:
            details = usage.prompt_tokens_details
            self.used(
                usage.prompt_tokens,
                (details and details.cached_tokens) or 0,
                usage.completion_tokens,
            )
            # Some servers give usage in every chunk. More will follow, so it needs room.
            if any(not choice.finish_reason for choice in reply.choices or ()):
                self.heard("")
        else:
            self.heard(reply.choices)

    def _estimate(self, kind: str, more: int) -> None:
        with self._hold._scope.lock:
            self._estimated[kind] += more
            self._hold.estimate({kind: self._hold.estimated.get(kind, 0) + more})


def _tokens_in(text_bytes: int) -> int:
    return -(-text_bytes // _BYTES_PER_TOKEN)


def _text_bytes(value: object, *, is_text: bool = True) -> int:
    """Leaves out ids, roles and images."""
    if isinstance(value, str):
        return len(value.encode(errors="replace")) if is_text else 0
    if isinstance(value, list | tuple):
        return sum(_text_bytes(each, is_text=is_text) for each in value)
    # The `openai` package's objects give their fields in pairs.
    fields: Any = (
        value.items()
        if isinstance(value, Mapping)
        else value
        if hasattr(value, "model_fields_set")
        else ()
    )
    return sum(_text_bytes(each, is_text=name in _TEXT_FIELDS) for name, each in fields)
