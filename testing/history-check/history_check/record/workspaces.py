"""The workspaces under test, each shaped to press on another part of the ledger."""

from dataclasses import dataclass
from datetime import datetime
from zoneinfo import ZoneInfo

from ..history import Json


@dataclass(frozen=True)
class Limit:
    name: str
    meter: str
    period: str
    size: int
    changes: tuple[str, ...] = ()
    zone: str = "UTC"
    anchored: bool = True

    def definition(self, rollover: str) -> Json:
        """An anchored limit starts a period at `rollover`."""
        fields = {"name": self.name, "limit": self.size, "meter": self.meter, "period": self.period}
        if self.period == "lifetime":
            return fields
        anchor = datetime.fromisoformat(rollover).astimezone(ZoneInfo(self.zone))
        if self.period in ("day", "month"):
            # The same local time in the other season, and in a month that has every day.
            anchor = anchor.replace(year=anchor.year - 1, month=1 if 4 <= anchor.month <= 9 else 7)
        fields["time_zone"] = self.zone
        return fields | {"anchor": anchor.isoformat()} if self.anchored else fields


@dataclass(frozen=True)
class Workspace:
    name: str
    largest_amount: int
    limits: tuple[Limit, ...]
    holds_only: bool = False
    """Its callers give everything back, so that it stays at its last drop for good."""
    tidy: bool = False
    """Its callers settle each hold. With no second of grace for expiry, its bounds are tight."""

    @property
    def meters(self) -> list[str]:
        return sorted({limit.meter for limit in self.limits})


_ANY = ("grant", "raise", "raise", "cut", "nudge")
_AMPLE = 10**12
ABANDONED = Workspace("abandoned", 10, (Limit("tokens", "tokens", "hour", 4000),), holds_only=True)
LARGE = Workspace("large", 2**32, (Limit("tokens", "tokens", "lifetime", 2**53 - 1),))
REPLACEMENTS = (
    Limit("tokens", "tokens", "minute", 300, ("replace", "replace", "grant")),
    Limit("tokens", "tokens", "lifetime", 300),
    Limit("tokens", "tokens", "day", 300, zone="America/Santiago"),
    Limit("tokens", "tokens", "day", 300, zone="Asia/Tokyo", anchored=False),
)
"""The limits that take turns under one name."""
WORKSPACES = (
    ABANDONED,
    Workspace("replaced", 20, REPLACEMENTS[:1], tidy=True),
    Workspace("on and off", 20, (Limit("tokens", "tokens", "lifetime", 500, ("delete",)),)),
    Workspace(
        "zones",
        20,
        (
            Limit("day", "tokens", "day", 500, _ANY, "Europe/Paris"),
            Limit("month", "tokens", "month", _AMPLE, zone="Australia/Lord_Howe"),
            Limit("hour", "tokens", "hour", _AMPLE, zone="Asia/Kathmandu", anchored=False),
            Limit("week", "tokens", "week", _AMPLE, zone="Pacific/Chatham", anchored=False),
            Limit("year", "tokens", "year", _AMPLE, zone="America/St_Johns", anchored=False),
        ),
        tidy=True,
    ),
    LARGE,
    Workspace("tiny", 3, (Limit("tokens", "tokens", "lifetime", 5, ("grant",)),), tidy=True),
    Workspace("per minute/é", 20, (Limit("tokens", "tokens", "minute", 8000),), tidy=True),
    Workspace("holds", 30, (Limit("tokens", "tokens", "hour", 200),), holds_only=True),
    Workspace(
        "last drop", 30, (Limit("tokens", "tokens", "hour", 60),), holds_only=True, tidy=True
    ),
    Workspace("cut", 20, (Limit("tokens", "tokens", "lifetime", 200, _ANY),), tidy=True),
    Workspace("resized", 50, (Limit("tokens", "tokens", "lifetime", 500, (*_ANY, "delete")),)),
    Workspace(
        "several",
        20,
        (
            Limit("burst", "tokens", "minute", 500, _ANY),
            Limit("total", "tokens", "lifetime", 1000, _ANY),
            Limit("requests", "requests", "minute", 500, ("grant",)),
        ),
    ),
)
CONTESTED = {"workspace": "contested", "name": "seats"}
"""A limit that nobody charges, and that every process resizes with `if_version`."""
LONGEST_TTL_MS = 4000
