"""Tells a node's answer to this call from a proxy's error, or from an answer to another call."""

import re
from typing import Any

import h11
import httpx

from tallyhall._answers import Answer, parse_answer
from tallyhall._call import Call

NETWORK_ERRORS = (httpx.RequestError, h11.ProtocolError, OSError)
_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)

# The HTTP codes of each status, and the fields that a node always sends with it.
_SHAPES: dict[str, tuple[set[int], set[str]]] = {
    "ok": ({200}, set()),
    "allowed": ({200}, {"decided_at"}),
    "committed": ({200}, {"amounts"}),
    "released": ({200}, set()),
    "extended": ({200}, {"expires_at"}),
    "reported": ({200}, {"amounts"}),
    "refunded": ({200}, {"amounts", "decided_at"}),
    "found": ({200}, {"decision"}),
    "granted": ({200}, {"amount"}),
    "taken_back": ({200}, {"amount"}),
    "denied": ({429}, {"decided_at", "limit"}),
    "voided": ({410}, set()),
    "expired": ({410}, set()),
    "conflict": ({409}, {"message"}),
    "mismatch": ({422}, {"message"}),
    "moving": ({503}, {"message", "retry_after_ms"}),
    "busy": ({503}, {"message", "retry_after_ms"}),
    "unknown": ({504}, {"message", "retry_after_ms"}),
    "no_limit": ({404}, {"message"}),
    "not_found": ({404}, {"message"}),
    "too_old": ({410}, {"message"}),
    "invalid": ({400, 405, 408, 413}, {"message"}),
    "unauthorized": ({401}, {"message"}),
    "forbidden": ({403}, {"message"}),
}
_COMMON_STATUSES = {
    "moving", "busy", "unknown", "mismatch", "no_limit", "too_old", "invalid", "unauthorized",
    "forbidden",
}  # fmt: skip
_STATUSES_BY_OP = {
    "charge": {"allowed", "denied", "voided"},
    "reserve": {"allowed", "denied", "voided", "conflict"},
    "check": {"allowed", "denied"},
    "commit": {"committed", "expired", "conflict", "not_found"},
    "report": {"reported", "committed", "conflict", "not_found"},
    "record": {"committed", "voided"},
    "release": {"released", "conflict"},
    "extend": {"extended", "expired", "conflict", "not_found"},
    "refund": {"refunded", "conflict", "not_found"},
    "lookup": {"found", "not_found"},
    "grant": {"granted", "conflict", "not_found"},
    "usage": {"ok", "not_found"},
    "limits": {"ok", "not_found"},
    "feed": {"ok", "conflict"},
    "history": {"ok", "not_found"},
    "subjects": {"ok", "not_found"},
    "members": {"ok", "not_found"},
    "grants": {"ok", "not_found"},
    "take_back": {"taken_back", "not_found"},
    "plans": {"ok"},
    "plan": {"ok", "conflict", "not_found"},
    "workspace": {"ok", "conflict", "not_found"},
    "put_limit": {"ok", "conflict"},
    "override_limit": {"ok", "conflict", "not_found"},
    "override_limits": {"ok", "conflict", "not_found"},
    "delete_limit": {"ok", "conflict", "not_found"},
}
REFUSALS_UNREAD = ("moving", "busy", "unknown", "invalid", "unauthorized", "forbidden")
_CUT_SHORT = "the body ended early"
_TICKET = re.compile(r"[0-9]+")
_RESULT_FIELDS = {
    "put_limit": "version",
    "delete_limit": "version",
    "override_limit": "version",
    "override_limits": "answers",
    "plan": "applying",
    "workspace": "plan",
    "feed": "rows",
}


def read_failure(error: Exception, url: str, call: Call) -> Answer:
    if isinstance(error, _NEVER_SENT):
        return Answer("busy", call.key, f"{url} could not be reached: {error!r}")
    return Answer("unknown", call.key, f"no answer came from {url}: {error!r}")


def read_body(body: Any, code: int, url: str, call: Call) -> Answer:
    """A reply that is not this call's answer gives `unknown`: the node may have acted."""
    try:
        if call.is_change and body["status"] == "ticket":
            # It changed nothing, and asks for another attempt.
            body = {"retry_after_ms": 0, **body, "status": "busy"}
        if _is_answer(body, code, call):
            if not _echoes(body, call):
                return Answer("unknown", call.key, f"{url} gave the answer to another request")
            if _arrived_in_part(body, code):
                return Answer("busy", call.key, f"{url} did not get the whole request")
            return parse_answer(body, call.key)
    except (ValueError, TypeError, KeyError):
        pass
    return Answer("unknown", call.key, f"{url} gave HTTP {code}, not an answer: {body!r:.200}")


def _arrived_in_part(body: Any, code: int) -> bool:
    """The node calls that `invalid`, but the fault is the connection's."""
    return body["status"] == "invalid" and (code == 408 or body["message"] == _CUT_SHORT)


def _echoes(body: Any, call: Call) -> bool:
    """A call may be turned away unread, and `invalid` echoes only what it could read."""
    if "workspace" not in body and "key" not in body:
        return call.method != "POST" or call.is_change or body["status"] in REFUSALS_UNREAD
    if body["status"] == "invalid":
        return all(body[name] == getattr(call, name) for name in body.keys() & {"workspace", "key"})
    return (body["workspace"], body.get("key")) == (call.workspace, call.key)


def _is_answer(body: Any, code: int, call: Call) -> bool:
    status = body["status"]
    if status not in _COMMON_STATUSES and status not in _STATUSES_BY_OP[call.op]:
        return False
    codes, fields = _SHAPES[status]
    if status == "ok":
        fields = {_RESULT_FIELDS.get(call.op, call.op)}
    elif status == "denied" and body.get("suspended") is True:
        fields = fields - {"limit"}
    return (
        # Some gateways pass every body on under 200.
        (code in codes or code == 200)
        and fields <= body.keys()
        and type(body.get("retry_after_ms", 0)) is int
        and ("ticket" not in body or bool(_TICKET.fullmatch(body["ticket"])))
    )
