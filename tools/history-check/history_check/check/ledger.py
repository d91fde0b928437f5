"""Bounds on a limit's figures in one period, at any time, from the history alone.

Each effect happened somewhere in a span. Counting it from the span's start gives the most that can
have been taken, and counting it from its end gives the least.
"""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass

from ..history import seconds
from . import holds
from .changes import FOREVER, Change, Limit
from .faults import CLOCK_SECONDS, Timeline
from .keys import Key, Span
from .sums import Total


@dataclass(frozen=True)
class Size:
    """What the period's limit can have been after a change."""

    least: int
    most: int
    asked: int
    """The size and the grants, which is the limit unless a cut stopped above it."""
    change: Change

    @property
    def is_cut(self) -> bool:
        return self.least > self.asked


class Ledger:
    def __init__(
        self,
        limit: Limit,
        period: tuple[float, float],
        keys: list[Key],
        timeline: Timeline,
        shares_meter: bool,
    ) -> None:
        self.limit = limit
        self.start, self.end = period
        charges: list[tuple[Span, int]] = []
        shortfalls: list[tuple[Span, int]] = []
        reservations: list[tuple[Span, Span, int, int]] = []
        for key in keys:
            amount = key.record["amounts"][limit.meter]
            if "hold" in key.record:
                committed = key.record.get("committed", {}).get(limit.meter, 0)
                ended = holds.freed(key, timeline)
                reservations.append((key.decided, ended, amount, committed))
                shortfalls.append((ended, key.record.get("shortfall", {}).get(limit.meter, 0)))
            else:
                charges.append((key.decided, amount))
        spent = charges + [(ended, committed) for _, ended, _, committed in reservations]
        self.least_used = Total((span.latest, amount) for span, amount in spent).by
        work = spent + shortfalls
        self.least_work = Total((span.latest, amount) for span, amount in work).by
        self.most_work = Total((span.earliest, amount) for span, amount in work).by
        # A shortfall may be another limit's, and this one may have taken some of it.
        usable = work if shares_meter else spent
        self.most_used = Total((span.earliest, amount) for span, amount in usable).by
        self._opened = Total((opened.earliest, held) for opened, _, held, _ in reservations).by
        self._closed = Total((ended.latest, held) for _, ended, held, _ in reservations).by
        self.quiet_from = max([self.end, *(ended.latest for _, ended, _, _ in reservations)])

        taken = [(span.latest, amount) for span, amount in charges]
        self._returns: list[tuple[float, float, int]] = []
        for opened, ended, held, committed in reservations:
            taken.append((opened.latest, held))
            if committed >= held:
                taken.append((max(opened.latest, ended.latest), committed - held))
            else:
                returned = max(opened.latest, ended.earliest)
                taken.append((returned, committed - held))
                self._returns.append((returned, opened.latest, held - committed))
        self._returns.sort()
        self._taken = Total(taken).by
        self._sizes = self._fold(limit.changes)
        self._superseded = [size.change.span.latest for size in self._sizes[1:]]
        self._proposed = [size.change.span.earliest for size in self._sizes]

    def most_held(self, span: Span) -> int:
        """Every hold that can have been open at some moment of the span."""
        return self._opened(span.latest) - self._closed(span.earliest)

    def most_taken(self, span: Span) -> int:
        return self.most_used(span.latest) + self.most_held(span)

    def least_taken(self, span: Span) -> int:
        """What was surely used or held all through the span."""
        first = bisect_right(self._returns, (span.earliest, FOREVER, 0))
        last = bisect_right(self._returns, (span.latest, FOREVER, 0))
        returns = self._returns[first:last]
        return self._taken(span.earliest) - sum(n for _, at, n in returns if at <= span.earliest)

    def sizes(self, span: Span) -> list[Size]:
        first = bisect_right(self._superseded, span.earliest)
        return self._sizes[first : max(first + 1, bisect_right(self._proposed, span.latest))]

    def least_limit(self, span: Span) -> int:
        return min(size.least for size in self.sizes(span))

    def most_limit(self, span: Span) -> int:
        return max(size.most for size in self.sizes(span))

    def _fold(self, changes: list[Change]) -> list[Size]:
        created = changes[0].request["limit"]
        sizes = [Size(created, created, created, changes[0])]
        granted = 0
        for change in changes[1:]:
            last, span = sizes[-1], change.span
            if change.op == "grant":
                if self.end == FOREVER or seconds(change.answer["period_start"]) == self.start:
                    amount = change.request["amount"]
                    granted += amount
                    least, most = last.least + amount, last.most + amount
                    sizes.append(Size(least, most, last.asked + amount, change))
            elif change.op == "delete":
                sizes.append(Size(0, last.most, last.asked, change))
            elif span.earliest < self.end + CLOCK_SECONDS:
                asked = change.request["limit"] + granted
                least = max(asked, self.least_taken(span))
                most = max(asked, min(last.most, self.most_taken(span)))
                if asked >= last.asked:
                    # A raise takes nothing, even if an earlier cut stopped above it.
                    least, most = max(least, last.least), max(asked, last.most)
                if span.latest > self.end - CLOCK_SECONDS:
                    least, most = min(least, last.least), max(most, last.most)
                sizes.append(Size(least, most, asked, change))
        return sizes


class Ledgers:
    """Those of one workspace."""

    def __init__(self, limits: list[Limit], keys: list[Key], timeline: Timeline) -> None:
        self.limits = {limit.name: limit for limit in limits}
        self._timeline = timeline
        self._ledgers: dict[tuple[str, float], Ledger] = {}
        self._keys: dict[tuple[str, float], list[Key]] = defaultdict(list)
        for key in keys:
            if key.decision == "allowed":
                for limit in self.capping(*key.record["amounts"]):
                    self._keys[limit.name, limit.period(key.decided_at)[0]].append(key)

    def capping(self, *meters: str) -> list[Limit]:
        return [limit for limit in self.limits.values() if limit.meter in meters]

    def at(self, limit: Limit, time: float) -> Ledger:
        period = limit.period(time)
        name = (limit.name, period[0])
        if name not in self._ledgers:
            shared = len(self.capping(limit.meter)) > 1
            self._ledgers[name] = Ledger(limit, period, self._keys[name], self._timeline, shared)
        return self._ledgers[name]
