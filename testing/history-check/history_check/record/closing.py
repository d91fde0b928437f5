"""Asks the quiet cluster for everything, which settles each attempt that was left in doubt."""

import time
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

from ..history import Attempt, Json, instant
from .caller import Caller
from .workspaces import CONTESTED, WORKSPACES

_RECENT_CHANGES = 1024


def keys_of(attempts: Iterable[Attempt]) -> set[tuple[str, str]]:
    return {
        (request["workspace"], request["key"])
        for attempt in attempts
        if attempt.op in ("charge", "reserve", "record", "release", "batch")
        for request in attempt.request.get("requests", [attempt.request])
    }


def close(caller: Caller, keys: set[tuple[str, str]], first_puts: list[Json], began: float) -> None:
    _look_up(caller, sorted(keys))
    _resend_late(caller, first_puts)
    _read_every_period(caller, began)
    _look_up(caller, _spend_the_rest(caller))
    time.sleep(2)  # So that the reads reach the period of the last charge.
    _read_every_period(caller, began)
    caller.insist("get", CONTESTED)
    for workspace in WORKSPACES:
        for limit in workspace.limits:
            caller.insist("get", {"workspace": workspace.name, "name": limit.name})


def invoice(caller: Caller, launcher: Path, rollover: int) -> None:
    """Consecutive windows that meet where periods end. The last has periods that are not over."""
    now = int(time.time())
    edges = [edge for edge in (rollover - 100, rollover, rollover + 60) if edge < now - 15]
    for first, last in pairwise([*edges, now - 15, now + 120]):
        caller.export(launcher, instant(first), instant(last))


def _look_up(caller: Caller, keys: list[tuple[str, str]]) -> None:
    caller.insist_on_each([{"op": "lookup", "workspace": w, "key": key} for w, key in keys])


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
            caller.insist(
                "usage", {"workspace": workspace.name, "at": instant(at), "include_deleted": "true"}
            )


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
