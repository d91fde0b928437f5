"""When each fault struck, which tells what an answer had to survive."""

from bisect import bisect_left

from ..history import Attempt, Fault
from .report import Report

CRASHES = ("kill", "kill_two", "kill_all")
RESHAPES = ("split", "stalled_split", "move", "handovers")
BAD_DISKS = ("old_disk", "empty_disk", "damaged_disk", "lost_file", "vanished_file", "old_file")
_SKEWS = ("wrong_clock", "clocks_ahead")
_RETENTION_HOURS = 24
CLOCK_SECONDS = 1.0
"""How far a stamp may be from a right clock."""
_SETTLING_SECONDS = 5.0
"""How long after a fault leaders go on moving."""
_SILENCE_SECONDS = 0.4
"""Less than a node waits before it takes a silent leader for gone."""


class Timeline:
    def __init__(self, faults: list[Fault]) -> None:
        self._faults = faults
        self._starts: dict[tuple[str, ...], list[float]] = {
            kinds: sorted(fault.began for fault in faults if fault.fault in kinds)
            for kinds in (CRASHES, RESHAPES, BAD_DISKS)
        }
        self._skews = [(f.began, f.ended) for f in faults if f.fault in _SKEWS]
        self._retentions = [f for f in faults if f.fault == "retention" and not f.problem]
        self.upgraded_at = max((f.ended for f in faults if f.fault == "upgraded"), default=0)

    def between(self, kinds: tuple[str, ...], first: float, last: float) -> bool:
        starts = self._starts[kinds]
        return bisect_left(starts, first) < bisect_left(starts, last)

    def skewed(self, time: float, margin: float = 0) -> bool:
        return any(began - margin <= time <= ended + margin for began, ended in self._skews)

    def retention_hours(self, attempt: Attempt) -> set[int]:
        """The longest setting of any node that can have held. The fault's target ends with it."""
        hours = {_RETENTION_HOURS}
        for fault in self._retentions:
            if fault.ended + _SETTLING_SECONDS < attempt.sent:
                hours.clear()
            if fault.began < attempt.ended:
                hours.add(int(fault.target.split()[-1]))
        return hours

    def may_have_been_resent(self, attempt: Attempt) -> bool:
        """A node resends a try that is in doubt, and may then find its own record."""
        return attempt.ended - attempt.sent > _SILENCE_SECONDS or any(
            fault.began <= attempt.ended and attempt.sent <= fault.ended + _SETTLING_SECONDS
            for fault in self._faults
        )

    def judge(self, report: Report) -> None:
        for fault in self._faults:
            report.count("recovery")
            report.expect("recovery", not fault.problem, f"after {fault.fault}: {fault.problem}")
