"""The base class of the blocking client and the async one."""

import os
import ssl
import uuid
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import httpx

from tallyhall._answers import Amounts, Answer, Refused, Unbilled
from tallyhall._batching.window import MAX_BATCHES
from tallyhall._calls import CallBuilder, Calls, Result
from tallyhall._exit import watch_exit
from tallyhall._hold_keeper import MAX_KEEPERS_FOR_FOLLOW_UP, Event, HoldKeeper
from tallyhall._nodes import Nodes
from tallyhall._resending import Resender
from tallyhall._tally import RECORD_PREFIX

# Enough for every request that the windows allow.
_POOL_LIMITS = httpx.Limits(max_keepalive_connections=2 * MAX_BATCHES, keepalive_expiry=30)


@contextmanager
def unbilled_noted_on(failure: BaseException | None) -> Iterator[None]:
    """So that closing does not replace the exception that ended the client's block."""
    try:
        yield
    except Unbilled as unbilled:
        if failure is None:
            raise
        failure.add_note(str(unbilled))


class BaseClient(Calls[Result]):
    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | None,
        ca: str | os.PathLike[str] | None,
        timeout: float,
        *,
        has_transport: bool,
    ) -> None:
        if ca and has_transport:
            raise ValueError(
                "httpx ignores ca beside a transport; give the transport "
                "verify=ssl.create_default_context(cafile=...) instead"
            )
        self._nodes = Nodes(urls)
        self._resender = Resender(timeout)
        self._headers = {"Content-Type": "application/json"}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._ca = ca
        self._contexts: dict[type, ssl.SSLContext] = {}
        # So that an unreadable `ca` is found at once.
        self._tls()
        self._closed = False

    def _tls(self) -> ssl.SSLContext:
        """gevent and eventlet replace the class, and cannot use a context from before that."""
        if (kind := ssl.SSLContext) not in self._contexts:
            self._contexts[kind] = (
                ssl.create_default_context(cafile=self._ca)
                if self._ca
                else httpx.create_ssl_context()
            )
        return self._contexts[kind]

    def _httpx_settings(self) -> dict[str, Any]:
        return {"headers": self._headers, "verify": self._tls(), "limits": _POOL_LIMITS}

    @abstractmethod
    def _let_work_end(self, keepers: list[HoldKeeper[Any]]) -> None: ...

    @abstractmethod
    def _bill_now(self, keepers: list[HoldKeeper[Any]]) -> None: ...

    def _check_not_closed(self) -> None:
        if self._closed:
            raise RuntimeError("the client is closed")

    def _new_keeper(
        self,
        workspace: str,
        amounts: Amounts,
        new_event: Callable[[], Event],
        *,
        owner: str | None,
        keepers: int,
        **options: Any,
    ) -> HoldKeeper[Event]:
        self._check_not_closed()
        watch_exit(os.getpid())
        owner_given = owner is not None
        owner = str(uuid.uuid4()) if owner is None else owner
        reserve = CallBuilder().reserve(workspace, amounts, owner=owner, **options)
        if str(reserve.key).startswith(RECORD_PREFIX):
            problem = f"a scope's key cannot begin with {RECORD_PREFIX}"
            raise Refused("nothing was reserved", Answer("invalid", reserve.key, problem))
        follows_up = not owner_given and keepers < MAX_KEEPERS_FOR_FOLLOW_UP
        return HoldKeeper(
            self, self._resender, reserve, new_event, owner_given=owner_given, follows_up=follows_up
        )
