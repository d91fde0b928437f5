"""The API's calls, written once for the blocking client and the async one."""

import uuid
from abc import ABC, abstractmethod
from datetime import UTC, datetime
from typing import Any, Generic, TypeVar
from urllib.parse import quote, urlencode

from tallyhall._answers import Amounts, Period
from tallyhall._resending import Call

Result = TypeVar("Result")


class Calls(ABC, Generic[Result]):
    """Every call gives an `Answer`, whatever the network does. Times to live are in seconds."""

    @abstractmethod
    def _run(self, call: Call) -> Result: ...

    def charge(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        key: str | None = None,
        finish_only: bool = False,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Checks and charges, at most once for the key. Without a key, one is made."""
        fields = {"key": _or_new(key), "amounts": dict(amounts), "finish_only": finish_only}
        return self._decide("charge", workspace, fields, include_usage, first_sent_at)

    def reserve(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        finish_only: bool = False,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Checks and holds. `reservation` does this and the settling for you."""
        fields = {"key": _or_new(key), "amounts": dict(amounts), "finish_only": finish_only}
        fields["ttl_ms"] = round(ttl * 1000)
        return self._decide("reserve", workspace, fields, include_usage, first_sent_at)

    def commit(
        self,
        workspace: str,
        key: str,
        amounts: Amounts | None = None,
        *,
        include_usage: bool = False,
    ) -> Result:
        """Turns a hold into usage: these amounts of every reserved meter, or else all of it."""
        fields = {"key": key, "amounts": None if amounts is None else dict(amounts)}
        return self._decide("commit", workspace, fields, include_usage)

    def release(self, workspace: str, key: str, *, include_usage: bool = False) -> Result:
        """Gives a hold back."""
        return self._decide("release", workspace, {"key": key}, include_usage)

    def extend(
        self, workspace: str, key: str, ttl: float, *, include_usage: bool = False
    ) -> Result:
        """Keeps a hold for at least `ttl` from now."""
        fields = {"key": key, "ttl_ms": round(ttl * 1000)}
        return self._decide("extend", workspace, fields, include_usage)

    def check(self, workspace: str, amounts: Amounts, *, include_usage: bool = False) -> Result:
        """Whether the amounts would fit now. Changes nothing."""
        return self._decide("check", workspace, {"amounts": dict(amounts)}, include_usage)

    def lookup(self, workspace: str, key: str, *, include_usage: bool = False) -> Result:
        """What was decided for a key. Changes nothing."""
        return self._decide("lookup", workspace, {"key": key}, include_usage)

    def usage(self, workspace: str, *, at: datetime | None = None) -> Result:
        """The figures of the current periods, or of those that hold `at`."""
        return self._run(Call("GET", _path(workspace, "usage", at=_instant(at))))

    def limits(self, workspace: str) -> Result:
        return self._run(Call("GET", _path(workspace, "limits")))

    def put_limit(
        self,
        workspace: str,
        name: str,
        limit: int,
        period: Period,
        *,
        meter: str | None = None,
        time_zone: str | None = None,
        anchor: datetime | None = None,
        if_version: int | None = None,
    ) -> Result:
        """Creates a limit or changes its size."""
        body = _given(
            limit=limit,
            period=period,
            meter=meter,
            time_zone=time_zone,
            anchor=_instant(anchor),
            if_version=if_version,
        )
        return self._run(Call("PUT", _path(workspace, "limits", name), body))

    def delete_limit(self, workspace: str, name: str, *, if_version: int | None = None) -> Result:
        return self._run(Call("DELETE", _path(workspace, "limits", name, if_version=if_version)))

    def grant(self, workspace: str, name: str, amount: int, *, key: str | None = None) -> Result:
        """Adds to this period's limit, once for the key."""
        body = {"key": _or_new(key), "amount": amount}
        return self._run(Call("POST", _path(workspace, "limits", name, "grants"), body))

    def _decide(
        self,
        op: str,
        workspace: str,
        fields: dict[str, Any],
        include_usage: bool,
        first_sent_at: datetime | None = None,
    ) -> Result:
        sent = _instant(first_sent_at or datetime.now(UTC))
        body = _given(
            workspace=workspace, include_usage=include_usage, first_sent_at=sent, **fields
        )
        return self._run(Call("POST", f"/v1/{op}", body))


def _or_new(key: str | None) -> str:
    """An empty key is the caller's mistake, for the server to refuse, not a wish for a new one."""
    return str(uuid.uuid4()) if key is None else key


def _given(**fields: Any) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def _instant(when: datetime | None) -> str | None:
    if when is not None and when.utcoffset() is None:
        raise ValueError(f"{when} needs a time zone")
    return None if when is None else when.isoformat()


def _path(*segments: str, **query: Any) -> str:
    path = "/v1/workspaces/" + "/".join(quote(segment, safe="") for segment in segments)
    return f"{path}?{urlencode(given)}" if (given := _given(**query)) else path
