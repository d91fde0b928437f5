"""Streams that keep a scope open until they end, fail, or are closed or dropped."""

import asyncio
import inspect
import time
from collections.abc import AsyncIterable, Awaitable, Callable, Iterable
from typing import Any, Generic, Self, TypeVar

from tallyhall import _exit
from tallyhall._scope import Scope

Chunk = TypeVar("Chunk")
_GROWTH_POLL_SECONDS = 0.002


class _Stream(Generic[Chunk]):
    def __init__(self, scope: Scope, source: Any, each: Callable[[Chunk], object] | None) -> None:
        self._scope, self._source, self._each = scope, source, each
        scope.add_stream()
        self._is_open = True

    def _show(self, chunk: Chunk) -> object:
        self._scope.still_working()
        return self._each and self._each(chunk)

    def _is_last_to_end(self) -> bool:
        was_open, self._is_open = getattr(self, "_is_open", False), False
        return was_open and self._scope.end_part()

    def __del__(self) -> None:
        if self._is_last_to_end():
            self._scope.end(succeeded=True)
            _exit.hand_over(self._scope)


class Stream(_Stream[Chunk]):
    def __init__(
        self,
        scope: Scope,
        source: Iterable[Chunk],
        each: Callable[[Chunk], object] | None,
        settle: Callable[[BaseException | None], None],
    ) -> None:
        if inspect.iscoroutinefunction(each):
            raise TypeError("each cannot be async, since this stream cannot await it")
        self._chunks, self._settle = iter(source), settle
        super().__init__(scope, source, each)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Chunk:
        if not self._is_open:
            raise StopIteration
        try:
            while self._scope.waits_for_room():
                time.sleep(_GROWTH_POLL_SECONDS)
            self._show(chunk := next(self._chunks))
            return chunk
        except BaseException as end:
            self._end(None if isinstance(end, StopIteration) else end)
            raise

    def close(self) -> None:
        self._end(None)

    def _end(self, failure: BaseException | None) -> None:
        try:
            if close := getattr(self._source, "close", None):
                close()
        finally:
            if self._is_last_to_end():
                self._settle(failure)


class AsyncStream(_Stream[Chunk]):
    def __init__(
        self,
        scope: Scope,
        source: AsyncIterable[Chunk],
        each: Callable[[Chunk], object] | None,
        settle: Callable[[BaseException | None], Awaitable[None]],
    ) -> None:
        self._chunks, self._settle = aiter(source), settle
        super().__init__(scope, source, each)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Chunk:
        if not self._is_open:
            raise StopAsyncIteration
        try:
            # The answer comes on another thread, which may outlive this loop.
            while self._scope.waits_for_room():  # noqa: ASYNC110
                await asyncio.sleep(_GROWTH_POLL_SECONDS)
            if inspect.isawaitable(shown := self._show(chunk := await anext(self._chunks))):
                await shown
            return chunk
        except BaseException as end:
            await self._end(
                end
                if isinstance(end, Exception) and not isinstance(end, StopAsyncIteration)
                else None
            )
            raise

    async def aclose(self) -> None:
        await self._end(None)

    async def _end(self, failure: BaseException | None) -> None:
        try:
            # The `openai` package calls it `close`.
            close = getattr(self._source, "aclose", getattr(self._source, "close", None))
            if close and inspect.isawaitable(closing := close()):
                await closing
        finally:
            if self._is_last_to_end():
                await self._settle(failure)
