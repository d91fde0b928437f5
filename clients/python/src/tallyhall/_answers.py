"""What calls return."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal

Amounts = Mapping[str, int]
Labels = Mapping[str, str]
Per = Literal["workspace", "subject", "member"]
Period = Literal[
    "second", "minute", "hour", "day", "week", "month", "year", "lifetime", "concurrent"
]
Status = Literal[
    "ok", "allowed", "denied", "voided", "committed", "released", "extended", "expired",
    "conflict", "mismatch", "moving", "busy", "unknown", "no_limit", "not_found", "too_old",
    "invalid", "unauthorized", "forbidden", "found", "granted", "reported", "refunded",
    "taken_back",
]  # fmt: skip

MAX_AMOUNT = 2**53 - 1
UNDECIDED = {"moving", "busy", "unknown"}
_SUCCESSES = {
    "ok", "allowed", "committed", "released", "extended", "found", "granted", "reported",
    "refunded", "taken_back",
}  # fmt: skip
_INSTANTS = {
    "decided_at", "expires_at", "resets_at", "period_start", "period_end", "anchor", "start",
    "complete_through", "refunded_at",
}  # fmt: skip


@dataclass(frozen=True)
class Usage:
    """One limit's figures for one period. A lifetime limit has no `period_end`.

    `overage` is work that was reported and did not fit, so `used + overage` is all the work.
    A sliding limit has `in_window`, and its `used` is 0. A final row in which grants or credit had
    a part says what paid for it, without refunded work. In any other, `from_size` is None.
    """

    name: str
    meter: str
    limit: int
    used: int
    held: int
    remaining: int
    period_start: datetime
    period_end: datetime | None
    final: bool
    next_limit: int | None = None
    overage: int = 0
    deleted: bool = False
    in_window: int | None = None
    refunded: int = 0
    soft: bool = False
    from_size: int | None = None
    from_grants: int = 0
    from_credit: int = 0
    credit_expired: int = 0
    credit_left: int = 0


@dataclass(frozen=True)
class Limit:
    """A limit's definition."""

    name: str
    limit: int
    period: Period
    meter: str
    time_zone: str
    version: int
    anchor: datetime | None = None
    per: Per = "workspace"
    every: int = 1
    sliding: bool = False
    soft: bool = False
    alert_at: list[int] | None = None
    rollover: int = 0
    alert_below: int = 0


@dataclass(frozen=True)
class SubjectUsage:
    """One subject's figures for the current periods."""

    subject: str
    usage: list[Usage]


@dataclass(frozen=True)
class MemberUsage:
    """One member's figures for the current periods, and its own sizes by limit.

    `member` is None if its last work or override is from before release 0.8.0, which kept no name.
    """

    member: str | None
    usage: list[Usage]
    overrides: Amounts


@dataclass(frozen=True)
class Override:
    """One subject's or member's own size of a limit. A `limit` of None ends the override."""

    name: str
    limit: int | None
    subject: str
    member: str | None = None


@dataclass(frozen=True)
class Balance:
    """What is `left` of a grant. One that never expires has no `expires_at`."""

    key: str
    amount: int
    left: int
    expires_at: datetime | None


@dataclass(frozen=True)
class Plan:
    """`limits` has each definition as the HTTP API does. A deletion or an apply leaves it empty."""

    name: str
    version: int
    default: bool
    itemise: bool
    applying: bool
    skipped: int = 0
    limits: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)


@dataclass(frozen=True)
class WorkspaceSettings:
    """`pending` is a change that waits for its instant, as the HTTP API has it."""

    version: int
    plan: str | None
    itemise: bool
    suspended: bool
    plan_version: int | None = None
    anchor: datetime | None = None
    time_zone: str | None = None
    deleted: bool = False
    purging: bool = False
    pending: Mapping[str, Any] | None = None


@dataclass(frozen=True)
class FeedRow:
    """One line item. `decided_at` says which period counts it."""

    id: str
    type: Literal["billed", "refunded"]
    workspace: str
    key: str
    amounts: Amounts
    decided_at: datetime
    subject: str | None = None
    member: str | None = None
    labels: Labels = field(default_factory=dict)


@dataclass(frozen=True)
class HistoryRow:
    """The itemised usage of one hour or day, under some labels."""

    start: datetime
    labels: Labels
    amounts: Amounts


@dataclass(frozen=True)
class Answer:
    """How a call ended. It is true only if the call succeeded; `status` says what happened.

    `key` is the request's, to resend or look up a call that ended `unknown`. `limit` names the
    limit that denied it, or in a lookup one that its work passed. `limits` holds the definitions
    that a call about limits returned. `billed` is all of a key's work that has been billed, and
    `meter` the one that has `no_limit`. `ticket` is for the client's own next attempt at a change.
    A denial has a `subject` or a `member` if the limit is theirs. Its `retry_after_ms` is how long
    until the amounts would fit, or None if no wait helps. In a lookup, `reported` is an open hold's
    work that is not billed yet. A refund's `returned` is the room that it gave back, by limit.
    """

    status: Status
    key: str | None = None
    message: str | None = None
    replayed: bool = False
    decided_at: datetime | None = None
    decision: Literal["allowed", "denied", "voided"] | None = None
    hold: Literal["open", "committed", "released", "expired"] | None = None
    expires_at: datetime | None = None
    limit: str | None = None
    resets_at: datetime | None = None
    amounts: Amounts = field(default_factory=dict)
    committed: Amounts = field(default_factory=dict)
    shortfall: Amounts = field(default_factory=dict)
    billed: Amounts = field(default_factory=dict)
    refunded: Amounts | None = None
    refunded_at: datetime | None = None
    grown: bool | None = None
    meter: str | None = None
    amount: int | None = None
    period_start: datetime | None = None
    retry_after_ms: int | None = 0
    usage: list[Usage] | None = None
    limits: list[Limit] | None = None
    subject: str | None = None
    member: str | None = None
    subjects: list[SubjectUsage] | None = None
    members: list[MemberUsage] | None = None
    subject_overrides: Amounts | None = None
    answers: list["Answer"] | None = None
    grants: list[Balance] | None = None
    expired: list[Balance] | None = None
    plans: list[Plan] | None = None
    settings: WorkspaceSettings | None = None
    suspended: bool = False
    ticket: str | None = None
    rows: list[FeedRow] | None = None
    next_cursor: str | None = None
    complete_through: datetime | None = None
    has_more: bool = False
    history: list[HistoryRow] | None = None
    reported: Amounts | None = None
    returned: dict[str, int] | None = None

    @property
    def allowed(self) -> bool:
        """The only outcome of a charge, reservation or check on which to go ahead."""
        return self.status == "allowed"

    def __bool__(self) -> bool:
        return self.status in _SUCCESSES

    def __repr__(self) -> str:
        return f"Answer({', '.join(f'{k}={v!r}' for k, v in vars(self).items() if v)})"


class Refused(Exception):
    """A scoped reservation could not start, be extended or be settled."""

    def __init__(self, problem: str, answer: Answer) -> None:
        super().__init__(problem, answer)
        self.answer = answer

    def __str__(self) -> str:
        return "{}: {}".format(*self.args)


@dataclass(frozen=True)
class Bill:
    """The final report or record that a scope's work needs. Making it twice bills once.

    `first_sent_at` is RFC 3339 text, so that a bill can be stored as JSON. No call billed this work
    before then. Pass it on, or a cluster that has lost the key would take the bill for new.
    """

    call: Literal["report", "record"]
    workspace: str
    key: str
    amounts: Amounts
    first_sent_at: str | None = field(default=None, compare=False)
    labels: Labels | None = None
    subject: str | None = None
    member: str | None = None

    def __repr__(self) -> str:
        shown = {k: v for k, v in vars(self).items() if v is not None or k == "first_sent_at"}
        return f"Bill({', '.join(f'{k}={v!r}' for k, v in shown.items())})"


class Unbilled(Exception):
    """The client is closed, and these `bills` may not have reached the cluster."""

    def __init__(self, bills: list[Bill]) -> None:
        super().__init__(bills)
        self.bills = bills

    def __str__(self) -> str:
        return f"closing gave up on work that may be unbilled: {self.bills}"


_LISTS = {
    "usage": Usage,
    "subjects": SubjectUsage,
    "members": MemberUsage,
    "limits": Limit,
    "grants": Balance,
    "expired": Balance,
    "rows": FeedRow,
    "history": HistoryRow,
}
_FIELDS: dict[type, set[str]] = {
    kind: {each.name for each in fields(kind)}
    for kind in (Answer, Plan, WorkspaceSettings, *_LISTS.values())
}
_DEFAULTS = vars(Answer("ok"))


def check_amounts(name: str, amounts: Amounts) -> None:
    """For amounts that the client itself works with. A node checks the others."""
    if not isinstance(amounts, Mapping):
        raise TypeError(f"{name} must map names to whole numbers, not {amounts!r}")
    for meter, amount in amounts.items():
        if not (isinstance(meter, str) and type(amount) is int and 0 <= amount <= MAX_AMOUNT):
            rule = f"must be a whole number from 0 to {MAX_AMOUNT}"
            raise ValueError(f"{name}.{meter} {rule}, not {amount!r}")


def parse_answer(body: dict[str, Any], key: str | None) -> Answer:
    if "plans" in body or "applying" in body:
        return Answer("ok", key, plans=[_read_plan(each) for each in body.get("plans", [body])])
    if "answers" in body:
        return Answer("ok", key, answers=[parse_answer(each, key) for each in body["answers"]])
    if "plan" in body:
        settings = WorkspaceSettings(**_read_fields(WorkspaceSettings, body, {}))
        return Answer("ok", key, settings=settings)
    if "version" in body:
        body = {"status": body["status"], "limits": [body]}
    values = {**_DEFAULTS, "amounts": {}, "committed": {}, "shortfall": {}, "billed": {}}
    if body["status"] == "denied":
        values["retry_after_ms"] = None
    _read_fields(Answer, body, values)
    values["key"] = key
    # A frozen dataclass's constructor would take longer than all the rest of this function.
    answer = object.__new__(Answer)
    object.__setattr__(answer, "__dict__", values)
    return answer


def _read_plan(body: dict[str, Any]) -> Plan:
    return Plan(**{name: body[name] for name in body.keys() & _FIELDS[Plan]})


def _read_fields(kind: type, body: dict[str, Any], values: dict[str, Any]) -> dict[str, Any]:
    """Leaves out fields that a newer server added, and parses instants and lists."""
    known = _FIELDS[kind]
    if kind is Usage and "in_window" in body:
        values["used"] = 0
    for name in body:
        if name in known:
            value: Any = None if name == "expires_at" and body[name] == "never" else body[name]
            if name in _LISTS:
                value = [_LISTS[name](**_read_fields(_LISTS[name], item, {})) for item in value]
            values[name] = datetime.fromisoformat(value) if name in _INSTANTS and value else value
    return values
