"""Bounds on a limit's figures in one period, at any time, from the history alone."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from functools import cached_property

from ..history import Json, seconds
from .changes import Change, Limit
from .faults import CLOCK_SECONDS, Timeline
from .keys import Key, Span
from .periods import FOREVER
from .spending import Spending, Work
from .sums import Total

_Period = tuple[Limit, tuple[float, float]]


@dataclass(frozen=True)
class Size:
    """What the period's limit can have been after a change."""

    least: int
    most: int
    spendable: int
    """The most that anything new may be admitted up to. A cut keeps the rest only while taken."""
    asked: int
    """The size and the grants."""
    change: Change
    is_raise: bool = False
    granted: int = 0
    paid: int = 0
    """The most that the size had paid before a cut, if there are grants. They come on top of it."""
    cuts: tuple[float, ...] = ()
    """When each cut was sent that may have gone below what was taken, if there are grants."""


@dataclass
class Evidence:
    """What the history has on one period of a limit."""

    keys: list[Key] = field(default_factory=list)
    doubtful: list[Key] = field(default_factory=list)
    """Decided while the limit was replaced, so they may count on the other one."""


class Ledger:
    def __init__(
        self, limit: Limit, period: tuple[float, float], evidence: Evidence, timeline: Timeline
    ) -> None:
        self.limit = limit
        self.start, self.end = period
        self.keys = set(evidence.keys)
        self._all_keys = evidence.keys + evidence.doubtful
        least = Spending(evidence.keys, limit.meter, timeline)
        most = Spending(self._all_keys, limit.meter, timeline) if evidence.doubtful else least
        self._most = most
        self.least_used, self.least_work = least.least_used, least.least_work
        self._least_shortfall = least.least_shortfall
        self.least_taken, self.expired = least.least_taken, least.expired
        self.most_work, self.most_held = most.most_work, most.most_held
        self.quiet_from = max([self.end, *most.hold_ends])
        self._sizes = self._fold(limit.changes, timeline.upgraded_at)
        self._superseded = [size.change.span.latest for size in self._sizes[1:]]
        self._proposed = [size.change.span.earliest for size in self._sizes]

    def most_taken(self, span: Span) -> int:
        """Overage counts, since it is a debt."""
        return self.most_work(span.latest) + self.most_held(span)

    def least_owed(self, span: Span) -> int:
        """The work and the holds that surely stood against the limit all through the span."""
        return self.least_taken(span) + self._least_shortfall(span.earliest)

    def most_left_out(self, work: Work) -> int:
        """How much of that work can have failed to fit this limit."""
        # Its own hold is in the work, and must not count a second time.
        beyond = self.most_taken(work.span) - work.held - self.least_limit(work.span)
        return max(0, min(work.shortfall, beyond))

    @cached_property
    def most_overage(self) -> Total:
        short = (work for work in self._most.work if work.shortfall)
        return Total((work.span.earliest, self.most_left_out(work)) for work in short)

    def work_by_key(self) -> dict[Key, int]:
        pairs = zip(self._all_keys, self._most.work, strict=True)
        return {key: work.taken + work.shortfall for key, work in pairs}

    def sizes(self, span: Span) -> list[Size]:
        first = bisect_right(self._superseded, span.earliest)
        return self._sizes[first : max(first + 1, bisect_right(self._proposed, span.latest))]

    def least_limit(self, span: Span) -> int:
        return min(max(size.least, self._least_kept(size, span)) for size in self.sizes(span))

    def _least_kept(self, size: Size, span: Span) -> int:
        """A cut takes nothing from a grant, so those come on top of what the size has paid."""
        before = (Span(min(cut, span.earliest), span.latest) for cut in size.cuts)
        return max((self._least_paid(since) + size.granted for since in before), default=0)

    def _least_paid(self, since: Span) -> int:
        """What the size had paid at the span's start, less all that holds may have given back."""
        then = Span(since.earliest, since.earliest)
        sizes = self.sizes(then)
        put = min(size.least - size.granted for size in sizes)
        kept = self.least_taken(since)
        given_back = min(self.most_held(then), self.most_taken(then) - kept)
        return max(min(kept, put - given_back), min(kept - sizes[-1].granted, put))

    def most_limit(self, span: Span) -> int:
        return max(size.most for size in self.sizes(span))

    def most_spendable(self, span: Span) -> int:
        return max(max(size.spendable, size.paid + size.granted) for size in self.sizes(span))

    def _fold(self, changes: list[Change], upgraded_at: float) -> list[Size]:
        created = changes[0].request["limit"]
        sizes = [Size(created, created, created, created, changes[0])]
        granted = paid = 0
        cuts: tuple[float, ...] = ()
        for change in changes[1:]:
            last, span = sizes[-1], change.span
            if change.op == "grant":
                if self.end == FOREVER or seconds(change.answer["period_start"]) == self.start:
                    amount = change.request["amount"]
                    granted += amount
                    before = (last.least, last.most, last.spendable, last.asked)
                    least, most, spendable, asked = (each + amount for each in before)
                    sizes.append(Size(least, most, spendable, asked, change))
            elif change.op != "put":
                sizes.append(Size(0, last.most, last.spendable, last.asked, change))
                cuts = ()
            elif span.earliest < self.end + CLOCK_SECONDS:
                least = asked = change.request["limit"] + granted
                if is_raise := asked >= last.asked:
                    most, spendable = max(asked, last.most), max(asked, last.spendable)
                else:
                    most = max(asked, min(last.most, self.most_taken(span)))
                    spendable = asked
                    paid = min(max(paid, last.asked - granted), self.most_taken(span))
                    # The release before the upgrade took grants with its cuts.
                    if paid > change.request["limit"] and span.earliest > upgraded_at:
                        cuts += (math.nextafter(span.earliest, 0),)
                if span.latest > self.end - CLOCK_SECONDS:
                    least, most = min(least, last.least), max(most, last.most)
                    spendable = max(spendable, last.spendable)
                sizes.append(Size(least, most, spendable, asked, change, is_raise))
            if granted:
                most = max(sizes[-1].most, paid + granted)
                sizes[-1] = replace(sizes[-1], most=most, granted=granted, paid=paid, cuts=cuts)
        return sizes


class Ledgers:
    """Those of one workspace."""

    def __init__(self, limits: list[Limit], keys: list[Key], timeline: Timeline) -> None:
        self.limits = limits
        self.replaced = [name for name, n in Counter(it.name for it in limits).items() if n > 1]
        self.timeline = timeline
        self._ledgers: dict[_Period, Ledger] = {}
        self._evidence: dict[_Period, Evidence] = defaultdict(Evidence)
        for key in keys:
            if key.decision == "allowed":
                binding = self.binding(key.decided, *key.record["amounts"])
                for limit in binding:
                    evidence = self._evidence[limit, limit.calendar.period(key.decided_at)]
                    sure = sum(other.name == limit.name for other in binding) == 1
                    (evidence.keys if sure else evidence.doubtful).append(key)

    def capping(self, *meters: str) -> list[Limit]:
        return [limit for limit in self.limits if limit.meter in meters]

    def binding(self, span: Span, *meters: str) -> list[Limit]:
        """Those that can have been in force at some instant of the span."""
        return [limit for limit in self.capping(*meters) if "put" in limit.states(span)]

    def at(self, limit: Limit, time: float) -> Ledger:
        return self._ledger((limit, limit.calendar.period(time)))

    def of(self, row: Json) -> Ledger | None:
        """None if no limit of the row's name has a period with its bounds."""
        period = self._period_of(row)
        return self._ledger(period) if period else None

    def all(self) -> list[Ledger]:
        return [self._ledger(period) for period in list(self._evidence)]

    def _period_of(self, row: Json) -> _Period | None:
        start = seconds(row["period_start"])
        bounds = (start, seconds(row["period_end"])) if row["period_end"] else (-FOREVER, FOREVER)
        for limit in self.limits:
            if limit.name == row["name"] and limit.calendar.period(start) == bounds:
                return limit, bounds
        return None

    def _ledger(self, period: _Period) -> Ledger:
        if period not in self._ledgers:
            self._ledgers[period] = Ledger(*period, self._evidence[period], self.timeline)
        return self._ledgers[period]
