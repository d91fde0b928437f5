"""The API's calls, written once for the blocking client and the async one."""

import uuid
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import Any, Generic, Literal, TypeVar

from tallyhall._answers import Amounts, Labels, Override, Per, Period
from tallyhall._call import Call, PlanCall

Result = TypeVar("Result")

_MAX_KEY_BYTES = 255


class Calls(ABC, Generic[Result]):
    """Every call gives an `Answer`, whatever the network does. Times to live are in seconds."""

    @abstractmethod
    def _run(self, call: Call) -> Result: ...

    def charge(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        key: str | None = None,
        subject: str | None = None,
        member: str | None = None,
        labels: Labels | None = None,
        finish_only: bool = False,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Checks and charges, at most once for the key. Without a key, one is made."""
        fields = {
            "key": _key_or_new(key, subject),
            "subject": subject,
            "member": member,
            "amounts": _copy_amounts(amounts),
            "labels": _copy_labels(labels),
            "finish_only": finish_only,
        }
        return self._decide("charge", workspace, fields, include_usage, first_sent_at)

    def reserve(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        ttl: float = 60,
        key: str | None = None,
        owner: str | None = None,
        subject: str | None = None,
        member: str | None = None,
        labels: Labels | None = None,
        finish_only: bool = False,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Checks and holds. `reservation` does this and the settling for you.

        While the hold is open, a reserve of its key by another `owner` is a `conflict`.
        """
        fields = {
            "key": _key_or_new(key, subject),
            "subject": subject,
            "member": member,
            "amounts": _copy_amounts(amounts),
            "labels": _copy_labels(labels),
            "finish_only": finish_only,
            "ttl_ms": _milliseconds(ttl),
            "owner": owner,
        }
        return self._decide("reserve", workspace, fields, include_usage, first_sent_at)

    def commit(
        self,
        workspace: str,
        key: str,
        amounts: Amounts | None = None,
        *,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Turns a hold into usage: these amounts of every reserved meter, or else all of it."""
        fields = {"key": key, "amounts": None if amounts is None else _copy_amounts(amounts)}
        return self._decide("commit", workspace, fields, include_usage, first_sent_at)

    def report(
        self,
        workspace: str,
        key: str,
        amounts: Amounts,
        *,
        ttl: float | None = None,
        final: bool = False,
        hold: Amounts | None = None,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Gives a hold's total work so far, on every reserved meter. The highest totals are billed.

        It keeps an open hold for `ttl` (60 s), and grows it to `hold`. A `final` one commits it.
        """
        fields = {
            "key": key,
            "amounts": _copy_amounts(amounts),
            "ttl_ms": None if ttl is None else _milliseconds(ttl),
            "final": None if final is False else final,
            "hold": None if hold is None else _copy_amounts(hold),
        }
        return self._decide("report", workspace, fields, include_usage, first_sent_at)

    def record(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        key: str | None = None,
        subject: str | None = None,
        member: str | None = None,
        labels: Labels | None = None,
        include_usage: bool = False,
        first_sent_at: datetime | None = None,
    ) -> Result:
        """Bills work that is already done, once for the key. What does not fit is `overage`."""
        fields = {
            "key": _key_or_new(key, subject),
            "subject": subject,
            "member": member,
            "amounts": _copy_amounts(amounts),
            "labels": _copy_labels(labels),
        }
        return self._decide("record", workspace, fields, include_usage, first_sent_at)

    def release(self, workspace: str, key: str, *, include_usage: bool = False) -> Result:
        """Gives a hold back."""
        return self._decide("release", workspace, {"key": key}, include_usage)

    def extend(
        self, workspace: str, key: str, ttl: float, *, include_usage: bool = False
    ) -> Result:
        """Keeps a hold for at least `ttl` from now."""
        fields = {"key": key, "ttl_ms": _milliseconds(ttl)}
        return self._decide("extend", workspace, fields, include_usage)

    def check(
        self,
        workspace: str,
        amounts: Amounts,
        *,
        subject: str | None = None,
        member: str | None = None,
        include_usage: bool = False,
    ) -> Result:
        """Whether the amounts would fit now. Changes nothing."""
        fields = {"subject": subject, "member": member, "amounts": _copy_amounts(amounts)}
        return self._decide("check", workspace, fields, include_usage)

    def refund(
        self,
        workspace: str,
        key: str,
        amounts: Amounts | None = None,
        *,
        include_usage: bool = False,
    ) -> Result:
        """Takes a billed key's work off the invoice, once: these amounts, or else all of it."""
        fields = {"key": key, "amounts": None if amounts is None else _copy_amounts(amounts)}
        return self._decide("refund", workspace, fields, include_usage)

    def lookup(self, workspace: str, key: str, *, include_usage: bool = False) -> Result:
        """What was decided for a key. Changes nothing."""
        return self._decide("lookup", workspace, {"key": key}, include_usage)

    def usage(
        self, workspace: str, *, at: datetime | None = None, include_deleted: bool = False
    ) -> Result:
        """The figures of the current periods, or of those that hold `at`."""
        query = _without_none(at=_instant(at), include_deleted=include_deleted or None)
        return self._run(Call("usage", "GET", (workspace, "usage"), query=query))

    def subject_usage(
        self, workspace: str, subject: str, *, member: str | None = None, at: datetime | None = None
    ) -> Result:
        """The `usage` of a subject or of its member. `at` may lie in this period or the last."""
        path, query = _party_path(workspace, subject, member)
        query |= _without_none(at=_instant(at))
        return self._run(Call("usage", "GET", (*path, "usage"), query=query))

    def subjects(
        self, workspace: str, cursor: str | None = None, *, page_size: int | None = None
    ) -> Result:
        """A page of the `subjects` that have usage or an override, and its `next_cursor`."""
        query = _without_none(cursor=cursor, page_size=page_size)
        return self._run(Call("subjects", "GET", (workspace, "subjects"), query=query))

    def members(
        self,
        workspace: str,
        subject: str,
        cursor: str | None = None,
        *,
        page_size: int | None = None,
    ) -> Result:
        """A page of a subject's `members`, its own `subject_overrides`, and the `next_cursor`."""
        path, query = _party_path(workspace, subject, None)
        query |= _without_none(cursor=cursor, page_size=page_size)
        return self._run(Call("members", "GET", (*path, "members"), query=query))

    def invoice(
        self,
        workspace: str,
        ended_from: datetime,
        ended_before: datetime,
        *,
        name: str | None = None,
        period: Period | None = None,
    ) -> Result:
        """The `usage` of every period that ends in that window, also of deleted limits."""
        window = {"ended_from": _instant(ended_from), "ended_before": _instant(ended_before)}
        query = window | _without_none(name=name, period=period)
        return self._run(Call("usage", "GET", (workspace, "usage"), query=query))

    def feed(
        self,
        cursor: str | None = None,
        *,
        workspace: str | None = None,
        part: str | None = None,
        page_size: int | None = None,
    ) -> Result:
        """The next line items, as `rows`. Following `next_cursor` gives each exactly once."""
        query = _without_none(cursor=cursor, workspace=workspace, part=part, page_size=page_size)
        return self._run(Call("feed", "GET", (), query=query))

    def history(
        self, workspace: str, by: Literal["hour", "day"], *, group: str | None = None
    ) -> Result:
        """Itemised usage over time. `group` names the labels to tell apart, with commas between."""
        query = _without_none(by=by, group=group)
        return self._run(Call("history", "GET", (workspace, "usage", "history"), query=query))

    def limits(self, workspace: str) -> Result:
        return self._run(Call("limits", "GET", (workspace, "limits")))

    def put_limit(
        self,
        workspace: str,
        name: str,
        limit: int,
        period: Period,
        *,
        meter: str | None = None,
        per: Per | None = None,
        every: int | None = None,
        sliding: bool | None = None,
        soft: bool | None = None,
        alert_at: Sequence[int] | None = None,
        alert_below: int | None = None,
        rollover: int | None = None,
        time_zone: str | None = None,
        anchor: datetime | Literal["none"] | None = None,
        if_version: int | None = None,
        replace: bool = False,
        key: str | None = None,
    ) -> Result:
        """Creates a limit or changes its size. With `replace`, anything else may change too.

        An option that is left out keeps its value. 0 or `[]` turns off an alert or the rollover.

        It takes effect once for the key. Without a key, one is made.
        """
        body = _without_none(
            limit=limit,
            period=period,
            meter=meter,
            per=per,
            every=every,
            sliding=sliding,
            soft=soft,
            alert_at=None if alert_at is None else list(alert_at),
            alert_below=alert_below,
            rollover=rollover,
            time_zone=time_zone,
            anchor=anchor if isinstance(anchor, str) else _instant(anchor),
            if_version=if_version,
            replace=replace or None,
        )
        path = (workspace, "limits", name)
        return self._run(Call("put_limit", "PUT", path, body, change_key=_key_or_new(key)))

    def delete_limit(
        self, workspace: str, name: str, *, if_version: int | None = None, key: str | None = None
    ) -> Result:
        path, query = (workspace, "limits", name), _without_none(if_version=if_version)
        return self._run(Call("delete_limit", "DELETE", path, None, query, _key_or_new(key)))

    def override_limit(
        self,
        workspace: str,
        name: str,
        limit: int | None,
        *,
        subject: str,
        member: str | None = None,
        key: str | None = None,
    ) -> Result:
        """Gives one subject or member its own size of a limit. None ends the override."""
        path, query = _party_path(workspace, subject, member)
        path, key = (*path, "limits", name), _key_or_new(key)
        method, body = ("DELETE", None) if limit is None else ("PUT", {"limit": limit})
        return self._run(Call("override_limit", method, path, body, query, key))

    def override_limits(
        self, workspace: str, overrides: Sequence[Override], *, key: str | None = None
    ) -> Result:
        """Sets or ends up to 1,000 overrides of up to 250 subjects.

        Each is made or refused alone, so look at each of the `answers`.
        """
        items = [_without_none(**vars(each), delete=each.limit is None) for each in overrides]
        path, body = (workspace, "overrides"), {"overrides": items}
        return self._run(Call("override_limits", "POST", path, body, None, _key_or_new(key)))

    def grants(self, workspace: str, name: str) -> Result:
        """The limit's `grants` that have something left, and credit that `expired` unspent."""
        return self._run(Call("grants", "GET", (workspace, "limits", name, "grants")))

    def take_back(self, workspace: str, name: str, key: str) -> Result:
        """Takes back what is unspent of the grant with that key, and gives that `amount`."""
        # In a path, a key's dots could be taken for steps.
        is_dotted = isinstance(key, str) and "." in key
        path = (workspace, "limits", name, "grants", "-" if is_dotted else key)
        query = {"key": key} if is_dotted else None
        return self._run(Call("take_back", "DELETE", path, None, query, _key_or_new(None), key))

    def grant(
        self,
        workspace: str,
        name: str,
        amount: int,
        *,
        key: str | None = None,
        expires_at: datetime | Literal["never"] | None = None,
    ) -> Result:
        """Adds to this period's limit, once for the key. With `expires_at` it outlasts that."""
        expiry = expires_at if isinstance(expires_at, str) else _instant(expires_at)
        body = {"key": _key_or_new(key), "amount": amount} | _without_none(expires_at=expiry)
        return self._run(Call("grant", "POST", (workspace, "limits", name, "grants"), body))

    def put_plan(
        self,
        name: str,
        limits: Mapping[str, Mapping[str, Any]],
        *,
        default: bool | None = None,
        itemise: bool | None = None,
        if_version: int | None = None,
        key: str | None = None,
    ) -> Result:
        """Creates or edits a plan, as in `{"tokens": {"limit": 5000, "period": "month"}}`."""
        copied = {limit: dict(fields) for limit, fields in limits.items()}
        body = _without_none(limits=copied, default=default, itemise=itemise, if_version=if_version)
        return self._run(PlanCall("plan", "PUT", (name,), body, change_key=_key_or_new(key)))

    def plan(self, name: str) -> Result:
        return self._run(PlanCall("plan", "GET", (name,)))

    def plans(self) -> Result:
        return self._run(PlanCall("plans", "GET", ()))

    def apply_plan(self, name: str, *, key: str | None = None) -> Result:
        """Begins to give it to its workspaces. That goes on while the plan is `applying`."""
        return self._run(PlanCall("plan", "POST", (name, "apply"), change_key=_key_or_new(key)))

    def delete_plan(self, name: str, *, key: str | None = None) -> Result:
        """Its workspaces keep their limits."""
        return self._run(PlanCall("plan", "DELETE", (name,), change_key=_key_or_new(key)))

    def put_workspace(
        self,
        workspace: str,
        *,
        plan: str | None = None,
        anchor: datetime | None = None,
        time_zone: str | None = None,
        itemise: bool | None = None,
        suspended: bool | None = None,
        from_: datetime | None = None,
        if_version: int | None = None,
        key: str | None = None,
    ) -> Result:
        """Changes a workspace in one step, now or at `from_`. What is left out stays."""
        body = _without_none(
            plan=plan,
            anchor=_instant(anchor),
            time_zone=time_zone,
            itemise=itemise,
            suspended=suspended,
            if_version=if_version,
        )
        if from_ is not None:
            body["from"] = _instant(from_)
        return self._run(Call("workspace", "PUT", (workspace,), body, change_key=_key_or_new(key)))

    def workspace(self, workspace: str, *, include_deleted: bool = False) -> Result:
        """Its `settings`."""
        query = {"include_deleted": include_deleted}
        return self._run(Call("workspace", "GET", (workspace,), query=query))

    def delete_workspace(
        self,
        workspace: str,
        *,
        purge: bool = False,
        if_version: int | None = None,
        key: str | None = None,
    ) -> Result:
        """Deletes all its limits. With `purge`, it is forgotten once its last key has expired."""
        query = _without_none(purge=purge, if_version=if_version)
        return self._run(Call("workspace", "DELETE", (workspace,), None, query, _key_or_new(key)))

    def _decide(
        self,
        op: str,
        workspace: str,
        fields: dict[str, Any],
        include_usage: bool,
        first_sent_at: datetime | None = None,
    ) -> Result:
        sent = _instant(first_sent_at) if first_sent_at else datetime.now(UTC).isoformat()
        body: dict[str, Any] = {"workspace": workspace, "first_sent_at": sent}
        for name, value in fields.items():
            if value is not None:
                body[name] = value
        if body.get("finish_only") is False:
            del body["finish_only"]
        if include_usage is not False and include_usage is not None:
            body["include_usage"] = include_usage
        return self._run(Call(op, "POST", (), body))


class CallBuilder(Calls[Call]):
    """Builds each call and returns it unsent."""

    def _run(self, call: Call) -> Call:
        return call


BUILD = CallBuilder()


def _key_or_new(key: str | None, subject: str | None = None) -> str:
    """An empty key is sent as it is, so that the node refuses it."""
    if key is not None:
        return key
    return str(uuid.uuid4()) if subject is None else subject_key(subject, str(uuid.uuid4()))


def subject_key(subject: str, unique: str) -> str:
    """A key that lies with the subject's counters, which saves its requests a step."""
    key = f"~for-k7q2xw9z/{subject}/{unique}"
    return key if len(key.encode(errors="replace")) <= _MAX_KEY_BYTES else unique


def _party_path(
    workspace: str, subject: str, member: str | None
) -> tuple[tuple[str, ...], dict[str, Any]]:
    """The names go in the query, where no proxy takes their dots and slashes for a path's."""
    if not (isinstance(subject, str) and isinstance(member, str | None)):
        raise TypeError(f"subject and member must be text, not {subject!r} and {member!r}")
    below = () if member is None else ("members", "-")
    return (workspace, "subjects", "-", *below), _without_none(subject=subject, member=member)


def _without_none(**fields: Any) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def _instant(when: datetime | None) -> str | None:
    if when is not None and when.utcoffset() is None:
        raise ValueError(f"{when} needs a time zone")
    return None if when is None else when.isoformat()


def _copy_amounts(amounts: Amounts) -> dict[str, int]:
    """JSON would turn a meter of `None` or `1` into text, and `dict` keep the last of two pairs."""
    if not isinstance(amounts, Mapping) or not all(isinstance(meter, str) for meter in amounts):
        raise TypeError(f"amounts must map the names of meters to whole numbers, not {amounts!r}")
    return dict(amounts)


def _copy_labels(labels: Labels | None) -> dict[str, str] | None:
    if labels is None:
        return None
    if not isinstance(labels, Mapping) or not all(isinstance(name, str) for name in labels):
        raise TypeError(f"labels must map names to text, not {labels!r}")
    return dict(labels)


def _milliseconds(ttl: float) -> int:
    if isinstance(ttl, bool) or not isinstance(ttl, int | float):
        raise TypeError(f"ttl must be a number of seconds, not {ttl!r}")
    return round(ttl * 1000)
