"""Holds one workspace's decisions and readings against its lifetime limit."""

from bisect import bisect_left
from collections.abc import Callable, Iterable
from itertools import accumulate

from ..check.report import Report
from ..features.book import METER
from ..history import Attempt
from .keys import Key


def _sum_before(parts: Iterable[tuple[float, int]]) -> Callable[[float], int]:
    ordered = sorted(parts)
    times, sums = [time for time, _ in ordered], [0, *accumulate(n for _, n in ordered)]
    return lambda time: sums[bisect_left(times, time)]


def judge(report: Report, keys: list[Key], others: list[Attempt]) -> None:
    """`others` has the workspace's PUTs, grants and reads."""
    raises: dict[str, tuple[float, float, int]] = {}
    for it in others:
        if it.op in ("put", "grant") and it.request["name"] == METER:
            sent = raises.get(it.request["key"], (it.sent,))[0]
            amount = it.request["limit" if it.op == "put" else "amount"]
            raises[it.request["key"]] = sent, it.ended, amount
    least_size = _sum_before((ended, n) for _, ended, n in raises.values())
    most_size = _sum_before((sent, n) for sent, _, n in raises.values())
    allowed = [it for it in keys if it.decision == "allowed"]
    asked = _sum_before((it.sent, it.amount) for it in allowed)
    freed = _sum_before((it.freed, it.amount - it.billed) for it in allowed)
    taken = _sum_before((it.known, it.billed) for it in allowed)
    least_used = _sum_before((it.counted, it.billed) for it in allowed)
    most_used = _sum_before((it.sent, it.billed) for it in allowed)
    scarce = any(it.decision == "denied" for it in keys)
    for key in keys:
        if key.decision == "denied":
            most, size = asked(key.known) - freed(key.sent), least_size(key.sent)
            report.count("P8")
            why = f"at most {most} of {size} was taken"
            report.expect("P8", most + key.amount > size, why, *key.openings)
        elif key.decision == "allowed" and scarce:
            least, size = taken(key.sent) + key.amount, most_size(key.known)
            report.count("P5")
            report.expect("P5", least <= size, f"{least} of {size} was taken", *key.openings)
    for read in (it for it in others if it.op == "usage"):
        for row in (it for it in read.answer.get("usage", ()) if it["name"] == METER):
            least, most = least_used(read.sent), most_used(read.ended)
            report.count("P7")
            report.expect("P7", least <= row["used"] <= most, f"{least} to {most} was used", read)
            within = row["used"] + row["held"] <= row["limit"] <= most_size(read.ended)
            report.expect("P5", within, "the limit is passed", read)
