"""Bounds on what some keys had used, held and reported of one meter, at any time.

Each effect happened somewhere in a span. Counting it from the span's start gives the most that can
have been taken, and counting it from its end gives the least.
"""

from bisect import bisect_right
from dataclasses import dataclass

from . import holds
from .faults import Timeline
from .keys import Key, Span
from .periods import FOREVER
from .sums import Total


@dataclass(frozen=True)
class Work:
    """A charge, a record, or the end of a hold."""

    span: Span
    held: int
    taken: int
    """By the tightest limit."""
    shortfall: int

    @staticmethod
    def of(key: Key, meter: str, timeline: Timeline) -> "Work":
        record, amount = key.record, key.record["amounts"][meter]
        committed, shortfall = (record.get(f, {}).get(meter, 0) for f in ("committed", "shortfall"))
        if "hold" in record:
            return Work(holds.freed(key, timeline), amount, committed, shortfall)
        return Work(key.decided, 0, committed if "committed" in record else amount, shortfall)


class Spending:
    def __init__(self, keys: list[Key], meter: str, timeline: Timeline) -> None:
        self.work = work = [Work.of(key, meter, timeline) for key in keys]
        pairs = list(zip(keys, work, strict=True))
        self.least_used = Total((w.span.latest, w.taken) for w in work).by
        self.least_shortfall = Total((w.span.latest, w.shortfall) for w in work).by
        self.least_work = Total((w.span.latest, w.taken + w.shortfall) for w in work).by
        self.most_work = Total((w.span.earliest, w.taken + w.shortfall) for w in work).by
        self._opened = Total((key.decided.earliest, w.held) for key, w in pairs).by
        self._closed = Total((w.span.latest, w.held) for w in work).by
        expired = (w for key, w in pairs if key.record.get("hold") == "expired")
        self.expired = Total((w.span.latest, w.held) for w in expired).by
        self.hold_ends = [w.span.latest for key, w in pairs if "hold" in key.record]

        taken = []
        self._returns: list[tuple[float, float, int]] = []
        for key, w in pairs:
            opened = key.decided.latest
            taken.append((opened, w.held))
            if w.taken >= w.held:
                taken.append((max(opened, w.span.latest), w.taken - w.held))
            else:
                returned = max(opened, w.span.earliest)
                taken.append((returned, w.taken - w.held))
                self._returns.append((returned, opened, w.held - w.taken))
        self._returns.sort()
        self._taken = Total(taken).by

    def most_held(self, span: Span) -> int:
        """Every hold that can have been open at some moment of the span."""
        return self._opened(span.latest) - self._closed(span.earliest)

    def least_taken(self, span: Span) -> int:
        """What was surely used or held all through the span, shortfalls aside."""
        first = bisect_right(self._returns, (span.earliest, FOREVER, 0))
        last = bisect_right(self._returns, (span.latest, FOREVER, 0))
        returns = self._returns[first:last]
        return self._taken(span.earliest) - sum(n for _, at, n in returns if at <= span.earliest)
