"""Asks the quiet cluster for everything, which settles each attempt that was left in doubt."""

import time
from collections.abc import Iterable

from ..history import Attempt, Json, instant
from .caller import PATIENCE_SECONDS, Caller
from .workspaces import CONTESTED, WORKSPACES

_BATCH = 500
_RECENT_CHANGES = 1024


def keys_of(attempts: Iterable[Attempt]) -> set[tuple[str, str]]:
    return {
        (request["workspace"], request["key"])
        for attempt in attempts
        if attempt.op in ("charge", "reserve", "release", "batch")
        for request in attempt.request.get("requests", [attempt.request])
    }


def close(caller: Caller, keys: set[tuple[str, str]], first_puts: list[Json], began: float) -> None:
    _look_up(caller, sorted(keys))
    _resend_late(caller, first_puts)
    _read_every_period(caller, began)
    _look_up(caller, _spend_the_rest(caller))
    _read_every_period(caller, began)
    caller.insist("get", CONTESTED)
    for workspace in WORKSPACES:
        for limit in workspace.limits:
            caller.insist("get", {"workspace": workspace.name, "name": limit.name})


def _look_up(caller: Caller, keys: list[tuple[str, str]]) -> None:
    calls = [{"op": "lookup", "workspace": workspace, "key": key} for workspace, key in keys]
    deadline = time.monotonic() + PATIENCE_SECONDS
    while calls and time.monotonic() < deadline:
        batch, calls = calls[:_BATCH], calls[_BATCH:]
        answers = caller.insist("batch", {"requests": batch}).answer.get("answers", [])
        for call, answer in zip(batch, answers, strict=False):
            if answer["status"] in ("moving", "busy", "unknown"):
                calls.append(call)


def _resend_late(caller: Caller, first_puts: list[Json]) -> None:
    """These must undo nothing, also where they are no longer among the recent changes."""
    version = caller.insist("get", CONTESTED).answer.get("version", 0)
    for size in range(version, _RECENT_CHANGES + 2):
        put = CONTESTED | {"limit": size, "period": "lifetime", "key": f"filler {size}"}
        if not caller.insist("put", put).answered:
            break
    for put in first_puts:
        caller.insist("put", put)


def _read_every_period(caller: Caller, began: float) -> None:
    now = int(time.time()) - 1
    for workspace in WORKSPACES:
        for at in (*range(int(began), now, 60), now):
            caller.insist("usage", {"workspace": workspace.name, "at": instant(at)})


def _spend_the_rest(caller: Caller) -> list[tuple[str, str]]:
    """Stranded budget would deny the first charge, and minted budget allow the second."""
    keys = []
    for workspace in WORKSPACES:
        for meter in workspace.meters:
            rows = caller.insist("usage", {"workspace": workspace.name}).answer.get("usage", [])
            rest = min((row["remaining"] for row in rows if row["meter"] == meter), default=0)
            for key, amount in ((f"rest of {meter}", rest), (f"one more of {meter}", 1)):
                request = {"workspace": workspace.name, "key": key, "amounts": {meter: amount}}
                caller.insist("charge", request)
                keys.append((workspace.name, key))
    return keys
