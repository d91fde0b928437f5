"""One request to the API."""

import json
import re
from typing import Any
from urllib.parse import quote, urlencode

from tallyhall._call_numbers import number_for

_SETTLEMENTS = {"commit", "release", "extend", "record", "report"}
# A repeat of one of these is a replay. `clients/conformance/joins.csv` has the rules of joining.
_JOINABLE = {"charge", "reserve", "commit", "record"}
_HEADER_KEY = re.compile(r"[!#-~]+")


class Call:
    """`segments` are the path below `/v1/workspaces`, and are empty for a decision or the feed.

    Calls may share one request only if they have the same `join_key`. `key` is the one with which
    a caller resends the call, and `change_key` is a change's `Idempotency-Key`.
    """

    __slots__ = (
        "body",
        "change_key",
        "join_key",
        "key",
        "method",
        "number",
        "op",
        "query",
        "segments",
        "workspace",
    )

    def __init__(
        self,
        op: str,
        method: str,
        segments: tuple[str, ...],
        body: dict[str, Any] | None = None,
        query: dict[str, Any] | None = None,
        change_key: str | None = None,
        key: str | None = None,
    ) -> None:
        self.op, self.method, self.segments, self.query = op, method, segments, query
        self.body = body = body or {}
        self.workspace: str | None = segments[0] if segments else body.get("workspace")
        self.change_key = change_key
        self.number = number_for(op)
        self.key: str | None = body.get("key", change_key) if key is None else key
        is_named = isinstance(self.workspace, str) and isinstance(self.key, str)
        may_join = is_named and op in _JOINABLE and "include_usage" not in body
        self.join_key = (op, self.workspace, self.key) if may_join else None

    @property
    def is_finish_only(self) -> bool:
        return "finish_only" in self.body

    @property
    def settles(self) -> bool:
        """It finishes what an earlier call began, so it goes before new work."""
        return self.op in _SETTLEMENTS or "finish_only" in self.body

    @property
    def is_decision(self) -> bool:
        return self.method == "POST" and not self.segments

    @property
    def is_change(self) -> bool:
        return self.method in ("PUT", "DELETE") or self.op == "override_limits"

    @property
    def is_read(self) -> bool:
        return self.method == "GET" or self.op in ("check", "lookup")

    @property
    def root(self) -> str:
        return "/v1/workspaces/"

    @property
    def path(self) -> str:
        path = f"/v1/{self.op}"
        if self.is_decision:
            return path
        if self.segments:
            path = self.root + "/".join(quote(each, safe="") for each in self.segments)
        query = urlencode({name: _query_text(value) for name, value in (self.query or {}).items()})
        return f"{path}?{query}" if query else path

    def problem(self) -> str | None:
        """Names a segment that would change which endpoint the URL means, or an unsendable key."""
        for segment in self.segments:
            if not isinstance(segment, str) or segment in ("", ".", ".."):
                return f"{segment!r} cannot be the name of a workspace or a limit"
        key = self.change_key
        if self.is_change and not (isinstance(key, str) and _HEADER_KEY.fullmatch(key)):
            return "the key of a change must be printable ASCII, without spaces or quotes"
        return None

    def safe_for_proxies(self) -> "Call":
        """nginx decodes a path's slashes, and then lets no `..` climb above the root."""
        if not self.segments or ".." not in self.segments[0].split("/"):
            return self
        query = (self.query or {}) | {"workspace": self.workspace}
        segments = ("-", *self.segments[1:])
        moved = Call(self.op, self.method, segments, self.body, query, self.change_key, self.key)
        moved.workspace = self.workspace
        return moved

    def finish_only(self) -> "Call":
        return Call(self.op, self.method, self.segments, self.body | {"finish_only": True})


class PlanCall(Call):
    """Its `segments` are the path below `/v1/plans`."""

    __slots__ = ()

    @property
    def is_change(self) -> bool:
        return self.method != "GET"

    @property
    def root(self) -> str:
        return "/v1/plans/"

    def safe_for_proxies(self) -> Call:
        return self


def _query_text(value: object) -> object:
    return json.dumps(value) if isinstance(value, bool) else value
