"""One request to the API."""

import json
from dataclasses import dataclass, field, replace
from typing import Any, Self
from urllib.parse import quote, urlencode


@dataclass(frozen=True)
class Call:
    """`segments` are the path below `/v1/workspaces`, and are empty for a decision."""

    op: str
    method: str
    segments: tuple[str, ...]
    body: dict[str, Any] | None = None
    query: dict[str, Any] = field(default_factory=dict)

    @property
    def workspace(self) -> str | None:
        return self.segments[0] if self.segments else (self.body or {}).get("workspace")

    @property
    def key(self) -> str | None:
        return (self.body or {}).get("key")

    @property
    def is_read(self) -> bool:
        return self.method == "GET" or self.op in ("check", "lookup")

    @property
    def path(self) -> str:
        if not self.segments:
            return f"/v1/{self.op}"
        path = "/v1/workspaces/" + "/".join(quote(each, safe="") for each in self.segments)
        query = urlencode({name: _query_text(value) for name, value in self.query.items()})
        return f"{path}?{query}" if query else path

    def problem(self) -> str | None:
        """Names a segment that would change which endpoint the URL means."""
        for segment in self.segments:
            if not isinstance(segment, str) or segment in ("", ".", ".."):
                return f"{segment!r} cannot be the name of a workspace or a limit"
        return None

    def finish_only(self) -> Self:
        return replace(self, body=(self.body or {}) | {"finish_only": True})


def _query_text(value: object) -> object:
    return json.dumps(value) if isinstance(value, bool) else value
