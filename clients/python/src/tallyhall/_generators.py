"""Ends the scopes of generators that nothing can read any more.

A framework may drop a generator without closing it, and leave it in a cycle of references. Only the
collector can tell it from one whose reader is slow, and it closes just those that were dropped.
"""

import gc
import inspect
import math
import sys
import time
from types import FrameType

from tallyhall._threads import start_daemon

# Quiet work that may have been dropped is looked for this often, which decides nothing.
COLLECT_SECONDS = 60.0
# A large heap makes it rarer, so that the program is paused for at most this share of its time.
_MAX_SHARE_PAUSED = 0.01
_IS_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR

_next_collection_at = -math.inf


def collect_if_quiet(seconds: float) -> None:
    """On a thread of its own, since closing a generator runs the application's code."""
    global _next_collection_at
    if seconds >= COLLECT_SECONDS and time.monotonic() >= _next_collection_at:
        _next_collection_at = time.monotonic() + COLLECT_SECONDS
        start_daemon("tallyhall-collector", _collect)


def _collect() -> None:
    global _next_collection_at
    began, busy = time.monotonic(), time.thread_time()
    gc.collect()
    rest = (time.thread_time() - busy) / _MAX_SHARE_PAUSED
    _next_collection_at = max(_next_collection_at, began + rest)


def is_in_generator() -> bool:
    """Whether a generator is opening a scope. Any other block runs until it ends."""
    frame: FrameType | None = sys._getframe(1)
    while frame and (not frame.f_code.co_flags & _IS_GENERATOR or _is_context_manager(frame)):
        frame = frame.f_back
    return frame is not None


def _is_context_manager(frame: FrameType) -> bool:
    """Such a generator waits at its `yield` while the block that uses it runs."""
    return frame.f_back is not None and frame.f_back.f_globals.get("__name__") == "contextlib"
