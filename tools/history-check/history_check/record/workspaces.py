"""The workspaces under test, each shaped to press on another part of the ledger."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Limit:
    name: str
    meter: str
    period: str
    size: int
    changes: tuple[str, ...] = ()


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


_ANY = ("grant", "raise", "raise", "cut")
WORKSPACES = (
    Workspace("large", 2**32, (Limit("tokens", "tokens", "lifetime", 2**53 - 1),)),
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
