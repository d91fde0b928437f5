"""Numbers reports and extensions, so that a node can tell a late copy from a new call."""

import itertools
import os
import secrets

_PER_SERIES = 10_000_000
_FIRST_SERIES_BELOW = 890_000_000


def _new_count() -> "itertools.count[int]":
    return itertools.count((1 + secrets.randbelow(_FIRST_SERIES_BELOW)) * _PER_SERIES)


# A forked child must not go on with its parent's series.
_counts_by_process: dict[int, "itertools.count[int]"] = {}


def number_for(op: str) -> int:
    """0 for a call that takes none."""
    if op not in ("report", "extend"):
        return 0
    process = os.getpid()
    if process not in _counts_by_process:
        _counts_by_process.setdefault(process, _new_count())
    return next(_counts_by_process[process])


def numbers_header(numbers: list[int]) -> dict[str, str]:
    """A request names one series, so calls of the one before it go without their numbers."""
    series = max(numbers) // _PER_SERIES
    if not series:
        return {}
    counts = (str(n % _PER_SERIES) if n // _PER_SERIES == series else "" for n in numbers)
    return {"Tallyhall-Calls": f"{series}:{','.join(counts)}"}
