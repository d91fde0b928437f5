"""The base class of the blocking client and the async one."""

import ssl
import uuid
from collections.abc import Callable, Sequence
from os import PathLike
from typing import Any

import httpx

from tallyhall._answers import Amounts
from tallyhall._calls import CallBuilder, Calls, Result
from tallyhall._hold_keeper import MAX_KEEPERS_FOR_FOLLOW_UP, Event, HoldKeeper
from tallyhall._resending import Resender

NETWORK_ERRORS = (httpx.RequestError, OSError)


class BaseClient(Calls[Result]):
    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | None,
        ca: str | PathLike[str] | None,
        timeout: float,
    ) -> None:
        self._resender = Resender(urls, timeout)
        headers = {"Content-Type": "application/json"}
        if token is not None:
            headers["Authorization"] = f"Bearer {token.strip()}"
        verify = ssl.create_default_context(cafile=ca) if ca else httpx.create_ssl_context()
        self._http_settings: dict[str, Any] = {"headers": headers, "verify": verify}
        self._closed = False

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
        # A caller that gave an owner may resume the hold later, so it must not be released.
        follows_up = owner is None and keepers < MAX_KEEPERS_FOR_FOLLOW_UP
        owner = str(uuid.uuid4()) if owner is None else owner
        reserve = CallBuilder().reserve(workspace, amounts, owner=owner, **options)
        return HoldKeeper(self._resender, reserve, new_event, follows_up=follows_up)
