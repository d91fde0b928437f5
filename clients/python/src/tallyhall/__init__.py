"""The client for Tallyhall. It resends safely by itself, and fails closed."""

from tallyhall._answers import (
    Amounts,
    Answer,
    Bill,
    FeedRow,
    HistoryRow,
    Labels,
    Limit,
    Period,
    Refused,
    Status,
    Unbilled,
    Usage,
)
from tallyhall._async import AsyncClient
from tallyhall._blocking import Client
from tallyhall._reservations import AsyncReservation, Reservation
from tallyhall._tally import record_key

__all__ = [
    "Amounts",
    "Answer",
    "AsyncClient",
    "AsyncReservation",
    "Bill",
    "Client",
    "FeedRow",
    "HistoryRow",
    "Labels",
    "Limit",
    "Period",
    "Refused",
    "Reservation",
    "Status",
    "Unbilled",
    "Usage",
    "record_key",
]
