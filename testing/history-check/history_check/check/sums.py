"""Running totals over time, for asking what had happened by an instant."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import accumulate


class Total:
    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        self._totals = [0, *accumulate(amount for _, amount in ordered)]

    def by(self, time: float) -> int:
        return self._totals[bisect_right(self._times, time)]


class Highest:
    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        self._highest = [0, *accumulate((value for _, value in ordered), max)]

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]
