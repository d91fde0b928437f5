"""Counts a model's reply, whose exact usage comes last or not at all."""

import re
from typing import Any, Literal

from tallyhall._answers import Amounts, check_amounts
from tallyhall._model_text import field, fields_of, prompt_text, reply_text, utf8_length
from tallyhall._reservations import AsyncReservation, Reservation
from tallyhall._tally import CallShare

_BYTES_PER_TOKEN = 4
# A tokenizer cuts at each space beside a word, however a server cuts the text.
_WORD_GAP = re.compile(r"(?<=\S) | (?=\S)")
_INPUT, _CACHED, _OUTPUT = "input_tokens", "cached_tokens", "output_tokens"
# What may follow a usage: more text, another usage, or nothing.
_Next = Literal["text", "usage", "nothing"]


class ModelCall:
    """One call of a model within a scope, which may have several, also at once.

    It counts `input_tokens`, `output_tokens`, and `cached_tokens` if the scope has that meter.
    """

    def __init__(self, hold: Reservation | AsyncReservation, prompt: object = "") -> None:
        """Make it once the model has taken the call. `prompt` is text, or messages and tools."""
        self._hold, self._share = hold, CallShare({}, {}, {})
        self._input = _tokens_in(utf8_length(prompt_text(prompt)))
        self._cached = self._output = 0
        # The text that no usage has counted yet.
        self._bytes = 0
        self._chunks = self._gaps = 0
        # The estimate of the prompt that an exit has billed already, as not cached.
        self._billed_input = self._adoptions = 0
        self._has_input = self._input_is_final = self._output_is_current = False
        self._has_text_since_usage = self._knows_shape = False
        # The indexes of the choices that have had a `finish_reason`.
        self._finished: set[object] = set()
        self._count(makes_room=True)

    def heard(self, output: object) -> None:
        """Estimates a piece of the reply. Raises `Refused` if the work must stop."""
        self._hear(output)
        self._count(makes_room=True)
        self._hold._scope.check_not_stopped()

    def used(self, input_tokens: int, cached_tokens: int, output_tokens: int) -> None:
        """The call's totals replace its estimates. The input includes what was cached.

        If no text was `heard`, the reply is whole, and this raises as `heard` does.
        """
        self._use(input_tokens, cached_tokens, output_tokens, None)
        self._count(makes_room=False)
        if not self._chunks:
            self._hold._scope.check_not_stopped()

    def openai(self, reply: Any) -> None:
        """Counts a chat completion or a response of the `openai` package, or a piece of one."""
        output, usage, follows = self._read(reply)
        has_text = self._hear(output)
        if usage:
            self._use(*_totals_in(usage), follows)
            # Such as embeddings, which have no output.
            self._input_is_final |= self._has_input and _is_whole(reply)
        goes_on = has_text and follows == "text"
        self._count(makes_room=goes_on)
        if goes_on or _is_whole(reply):
            self._hold._scope.check_not_stopped()

    def _read(self, reply: object) -> tuple[object, object, _Next]:
        kind, usage = str(field(reply, "type")), field(reply, "usage")
        if kind.startswith("response."):
            self._knows_shape = True
            is_text = kind.endswith(".delta") and not kind.endswith("audio.delta")
            usage = field(field(reply, "response"), "usage")
            return is_text and field(reply, "delta"), usage, "nothing" if usage else "text"
        self._knows_shape |= bool({"choices", "usage"} & fields_of(reply).keys())
        if not self._knows_shape and kind not in ("ping", "keepalive", "error"):
            raise TypeError("this is no chat completion or response, nor a piece of one")
        choices = field(reply, "choices") or []
        if _is_whole(reply) or not choices:
            return choices or field(reply, "output"), usage, "nothing"
        if all(field(it, "index") in self._finished for it in choices) and not reply_text(choices):
            return None, usage, "nothing"
        self._finished |= {field(it, "index") for it in choices if field(it, "finish_reason")}
        is_finished = all(field(choice, "finish_reason") for choice in choices)
        return choices, usage, "usage" if is_finished else "text"

    def _hear(self, output: object) -> bool:
        if texts := reply_text(output):
            self._bytes += utf8_length(texts)
            self._gaps += sum(len(_WORD_GAP.findall(text)) for text in texts)
            self._chunks, self._has_text_since_usage = self._chunks + 1, True
            self._output_is_current = False
        return bool(texts)

    def _use(self, input_tokens: int, cached: int, output: int, follows: _Next | None) -> None:
        """A zero says nothing, nor does an output that stands still while text comes."""
        check_amounts("usage", {_INPUT: input_tokens, _CACHED: cached, _OUTPUT: output})
        if output:
            if has_moved := output != self._output:
                self._output, self._bytes = output, 0
            is_over = follows in ("usage", "nothing") or not self._has_text_since_usage
            self._output_is_current = has_moved or is_over
        self._has_text_since_usage = False
        self._cached = cached or self._cached
        if input_tokens:
            # Servers that give a usage in every chunk may name the cached part only in the last.
            may_be_first = follows == "text" if follows else self._chunks == 1
            is_alone = not (self._has_input or may_be_first)
            self._input_is_final = bool(output) and (is_alone or follows == "nothing")
            self._input, self._has_input = input_tokens, True

    def _count(self, *, makes_room: bool) -> None:
        is_apart = _CACHED in self._hold._scope.log.reserved
        if self._adoptions != (adoptions := self._hold._scope.tally.adoptions):
            self._billed_input = max(self._billed_input, self._share.estimated.get(_INPUT, 0))
            self._adoptions = adoptions
        unbilled = max(0, self._input - self._billed_input)
        cached = min(self._cached, unbilled) if is_apart and self._has_input else 0
        counted: Amounts = {_OUTPUT: self._output} | ({_CACHED: cached} if cached else {})
        estimated = {_OUTPUT: 0 if self._output_is_current else _tokens_in(self._bytes)}
        # The only doubt about a usage's input is whether a part of it will turn out cached.
        is_last = self._input_is_final and not self._has_text_since_usage
        is_final = self._has_input and (cached or is_last or not is_apart)
        (counted if is_final else estimated)[_INPUT] = self._input - cached  # type: ignore[index]
        least = min(max(0, self._gaps - self._output), estimated[_OUTPUT])
        share = CallShare(counted, estimated, {_OUTPUT: least})
        with self._hold._own_scope().lock:
            self._hold._scope.tally.revise(self._share, share)
            self._share = share
            self._hold._scope.note_work(makes_room=makes_room)
        self._hold._counted(1)


def _is_whole(reply: object) -> bool:
    choices = field(reply, "choices") or []
    is_piece = any(field(choice, "delta") is not None for choice in choices)
    has_message = any(field(choice, "message") is not None for choice in choices)
    return field(reply, "object") in ("response", "list") or (has_message and not is_piece)


def _totals_in(usage: object) -> tuple[int, int, int]:
    def first(*names: str) -> Any:
        return next(filter(None, (field(usage, name) for name in names)), 0)

    input_tokens, output = first("prompt_tokens", _INPUT), first("completion_tokens", _OUTPUT)
    cached = field(first("prompt_tokens_details", "input_tokens_details"), _CACHED) or 0
    # Some servers count reasoning only in the total. Others do that with cached tokens.
    rest = max(0, first("total_tokens") - input_tokens - output) if input_tokens else 0
    details = first("completion_tokens_details", "output_tokens_details")
    has_cache = cached or first("cache_read_input_tokens", "cache_creation_input_tokens")
    reasoning = field(details, "reasoning_tokens") or (0 if has_cache else rest)
    return input_tokens, cached, output + min(rest, reasoning)


def _tokens_in(text_bytes: int) -> int:
    return -(-text_bytes // _BYTES_PER_TOKEN)
