"""The rules of any counter with periods. A feature says only how large it can have been."""

from collections import defaultdict
from collections.abc import Callable

from ..check.report import Report
from ..history import Attempt, Json, seconds
from .book import METER, Book, Bounds, Work

Size = Callable[[int, float, float], Bounds]
"""The least and the most that a period's limit can have been between two moments."""


def fixed(size: int) -> Size:
    return lambda _period, _first, _last: (size, size)


class Budget:
    """One counter, of minutes or for life."""

    def __init__(self, book: Book, who: Json, name: str = METER) -> None:
        self.name = name
        self.rows = book.rows(who, name)
        self._who = who
        ends = (row["period_end"] for _, row in self.rows if row.get("period_end"))
        self._anchor = next((seconds(end) % 60 for end in ends), None)
        self.periods: dict[int, list[Work]] = defaultdict(list)
        for work in book.works[who["workspace"]]:
            if who.items() <= work.request.items():
                self.periods[self.period(work.stamp)].append(work)
        works = (work for period in self.periods.values() for work in period)
        self._refunds = [(work.refund, work.refunded) for work in works if work.refund]

    def period(self, stamp: float) -> int:
        return 0 if self._anchor is None else int((stamp - self._anchor) // 60)

    def period_of(self, row: Json) -> int:
        return 0 if self._anchor is None else self.period(seconds(row["period_start"]))

    def following(self, setting: Callable[[float, float], Bounds]) -> Size:
        """The size that a setting gives. An ended period may keep any that it had."""

        def size(period: int, first: float, last: float) -> Bounds:
            if self._anchor is not None:
                first = min(first, self._anchor + 60 * period + 59)
            return setting(first, last)

        return size

    def most(self, period: int, first: float, last: float) -> int:
        return sum(work.most(first, last) for work in self.periods.get(period, ()))

    def billed(self, period: int) -> int:
        return sum(work.billed for work in self.periods.get(period, ()))

    def judge(self, report: Report, promise: str, size: Size) -> None:
        if self.rows:  # Only a reading tells where the periods begin.
            for period, works in self.periods.items():
                for work in works:
                    self._judge_decision(report, promise, work, size(period, work.sent, work.ended))
        for read, row in self.rows:
            least, most = size(self.period_of(row), read.sent, read.ended)
            taken = row["used"] + row["held"]
            right = max(least, taken) <= row["limit"] <= max(most, taken)
            report.expect(promise, right, f"{self.name} should be {least} to {most}", read)
            self.judge_reading(report, promise, read, row)

    def _judge_decision(self, report: Report, promise: str, work: Work, size: Bounds) -> None:
        others = [it for it in self.periods[self.period(work.stamp)] if it.allowed]
        if work.allowed and work.outcome.op != "record":
            taken = sum(it.least(work.sent, work.ended) for it in others)
            right = taken + work.amount <= size[1]
        elif not work.allowed and work.outcome.answer.get("limit") == self.name:
            taken = sum(it.most(work.sent, work.ended) for it in others)
            right = taken + work.amount > size[0]
        else:
            return
        report.count(promise, work.outcome.status)
        why = f"{work.outcome.status} with {taken} of {size} taken on {self.name} of {self._who}"
        report.expect(promise, right, why, work.outcome)

    def judge_reading(self, report: Report, promise: str, read: Attempt, row: Json) -> None:
        period, final = self.period_of(row), row["final"]
        works = self.periods.get(period, [])
        report.count(promise, "final" if final else "read")
        bills = [(it.settling, it.settled, it.billed) for it in works]
        refunds = [
            (it.sent, it.ended, n) for it, n in self._refunds if self.period(it.stamp) == period
        ]
        for what, shown, parts in (
            ("used + overage", row["used"] + row.get("overage", 0), bills),
            ("refunded", row.get("refunded", 0), refunds),
        ):
            least = sum(n for _, ended, n in parts if final or ended < read.sent)
            most = sum(n for sent, _, n in parts if sent < read.ended)
            why = f"{what} of {self.name} should be {least} to {most}"
            report.expect(promise, least <= shown <= most, why, read)
        holds = [it for it in works if it.allowed and it.outcome.op == "reserve"]
        least = sum(it.least(read.sent, read.ended, lasting=False) for it in holds)
        most = sum(it.most(read.sent, read.ended, lasting=False) for it in holds)
        why = f"held of {self.name} should be {least} to {most}"
        report.expect(promise, least <= row["held"] <= most, why, read)
