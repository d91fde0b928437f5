"""Where a limit's periods begin and end, by this machine's zone rules."""

from calendar import monthrange
from dataclasses import dataclass
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

from ..history import Json

FOREVER = float("inf")
_SECONDS = {"minute": 60, "hour": 3600}
_DAYS = {"day": 1, "week": 7}
_MONTHS = {"month": 1, "year": 12}


@dataclass(frozen=True)
class Calendar:
    kind: str
    zone: ZoneInfo
    anchor: datetime | None

    @staticmethod
    def of(put: Json) -> "Calendar":
        zone = ZoneInfo(put.get("time_zone", "UTC"))
        anchor = datetime.fromisoformat(put["anchor"]).astimezone(zone) if "anchor" in put else None
        return Calendar(put["period"], zone, anchor)

    def period(self, time: float) -> tuple[float, float]:
        if self.kind == "lifetime":
            return -FOREVER, FOREVER
        local = datetime.fromtimestamp(time, self.zone)
        if self.kind in _SECONDS:
            length = _SECONDS[self.kind]
            origin = self.anchor or local.replace(minute=0, second=0, microsecond=0)
            start = origin.timestamp() + (time - origin.timestamp()) // length * length
            return start, start + length
        origin = self.anchor or datetime(2001, 1, 1, tzinfo=self.zone)  # A Monday.
        if self.kind in _DAYS:
            count = (local - origin).days // _DAYS[self.kind]
        else:
            months = 12 * (local.year - origin.year) + local.month - origin.month
            count = months // _MONTHS[self.kind]
        starts = [self._start(origin, count + step) for step in range(-1, 3)]
        return max(s for s in starts if s <= time), min(s for s in starts if s > time)

    def _start(self, origin: datetime, count: int) -> float:
        """Arithmetic on a datetime with a zone keeps its local time."""
        if self.kind in _DAYS:
            return (origin + timedelta(days=count * _DAYS[self.kind])).timestamp()
        year, month = divmod(12 * origin.year + origin.month - 1 + count * _MONTHS[self.kind], 12)
        day = min(origin.day, monthrange(year, month + 1)[1])
        return origin.replace(year=year, month=month + 1, day=day).timestamp()
