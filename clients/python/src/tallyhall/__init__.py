"""The client for Tallyhall. It resends safely by itself, and fails closed by default."""

from tallyhall._answers import (
    Amounts,
    Answer,
    Balance,
    Bill,
    FeedRow,
    HistoryRow,
    Labels,
    Limit,
    MemberUsage,
    Override,
    Per,
    Period,
    Plan,
    Refused,
    Status,
    SubjectUsage,
    Unbilled,
    Usage,
    WorkspaceSettings,
)
from tallyhall._async import AsyncClient
from tallyhall._blocking import Client
from tallyhall._calls import subject_key
from tallyhall._models import ModelCall
from tallyhall._prices import PriceList, Prices
from tallyhall._reservations import AsyncReservation, Reservation
from tallyhall._scope_log import record_key
from tallyhall._unchecked import Unchecked

__all__ = [
    "Amounts",
    "Answer",
    "AsyncClient",
    "AsyncReservation",
    "Balance",
    "Bill",
    "Client",
    "FeedRow",
    "HistoryRow",
    "Labels",
    "Limit",
    "MemberUsage",
    "ModelCall",
    "Override",
    "Per",
    "Period",
    "Plan",
    "PriceList",
    "Prices",
    "Refused",
    "Reservation",
    "Status",
    "SubjectUsage",
    "Unbilled",
    "Unchecked",
    "Usage",
    "WorkspaceSettings",
    "record_key",
    "subject_key",
]
