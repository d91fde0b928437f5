"""Tells whether a scope's block can have been dropped.

Only a generator's can: any other block runs until it ends. A framework drops a generator by no
longer reading from it, and the block then waits at a `yield` until the collector finds it.
"""

import dis
import functools
import inspect
import sys
from types import CodeType, FrameType

_IS_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
# The lowest two bits of the argument of RESUME, as the `dis` module documents them.
_AFTER_YIELD, _AFTER_YIELD_FROM, _PLACE_BITS = 1, 2, 3
_AT_A_YIELD = (_AFTER_YIELD, _AFTER_YIELD_FROM)


class WatchedGenerator:
    def __init__(self, frame: FrameType) -> None:
        self._frame = frame
        self._variables: list[int] = []

    def is_unread(self) -> bool:
        """Whether it waits at a `yield`, and shows no sign of having run since the last call.

        Behind a slow reader it runs only for instants, but each chunk changes its variables.
        """
        frame = self._frame
        if frame.f_back or _place(frame.f_code, frame.f_lasti) not in _AT_A_YIELD:
            return False
        before, self._variables = self._variables, [*map(id, list(frame.f_locals.values()))]
        return before in ([], self._variables)

    def hides_its_chunks(self) -> bool:
        """Within `yield from`, chunks pass through it and change none of its variables."""
        return _place(self._frame.f_code, self._frame.f_lasti) == _AFTER_YIELD_FROM


def enclosing_generator() -> WatchedGenerator | None:
    """The function whose `with` statement is opening a scope, if it is a generator."""
    frame: FrameType | None = sys._getframe(1)
    while frame and (_is_in(frame, "tallyhall", "contextlib") or _is_context_manager(frame)):
        frame = frame.f_back
    return WatchedGenerator(frame) if frame and frame.f_code.co_flags & _IS_GENERATOR else None


def _is_in(frame: FrameType, *packages: str) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in packages


def _is_context_manager(frame: FrameType) -> bool:
    """Such a generator waits at its `yield` while the block that uses it runs."""
    caller = frame.f_back
    return bool(frame.f_code.co_flags & _IS_GENERATOR and caller and _is_in(caller, "contextlib"))


@functools.lru_cache(maxsize=256)
def _place(code: CodeType, offset: int) -> int:
    """Tells a `yield` from an `await`, where it waits for its own work."""
    for instruction in dis.get_instructions(code):
        if instruction.opname == "RESUME" and instruction.offset >= offset:
            return (instruction.arg or 0) & _PLACE_BITS
    return 0
