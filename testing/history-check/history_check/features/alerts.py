"""Alerts: each that is due arrives, signed and under one id, and no other does."""

import base64
import hmac
import json
from collections import defaultdict
from functools import partial

from ..check.report import Report
from ..history import Attempt, Json, seconds
from .book import METER, Book
from .budget import Budget
from .stage import Stage, minutely, new_key

PROMISES = {
    "alerts": "each alert that is due is delivered",
    "true_alerts": "an alert is true, signed, and has one id",
}
PERCENTS = [50, 90, 100, 150]
DENIAL_STAGES = [50, 90, 99]
"""A denial is told again once the work has reached another of these percentages."""
SIZE = 600
Alert = tuple[str, float, str, int | None]
"""The workspace, the start of the period, the type and any percent."""


def start(stage: Stage) -> None:
    def grant(who: Json) -> None:
        stage.follow("grant", who | {"name": METER, "key": new_key(), "amount": 100})

    for kind in ("steady", "raised"):
        who = stage.open(f"alerts-{kind}", {METER: minutely(SIZE) | {"alert_at": PERCENTS}})
        stage.repeat(partial(stage.work, who), 0.2, threads=2)
        if kind == "raised":
            stage.repeat(partial(grant, who), 15)


def body_of(delivery: Attempt) -> Json:
    return dict(json.loads(delivery.request["body"]))


def named(delivery: Attempt) -> Alert:
    body = body_of(delivery)
    data = body["data"]
    return (
        data["workspace"],
        seconds(data["usage"]["period_start"]),
        body["type"],
        data.get("percent"),
    )


def due(book: Book) -> set[Alert]:
    """Those of the periods that were seen to be final, even with no work."""
    alerts: set[Alert] = set()
    for workspace in book.workspaces("alerts") + book.workspaces("soft"):
        budget = Budget(book, {"workspace": workspace})
        for _, row in budget.rows:
            if row["final"]:
                works = budget.periods.get(budget.period_of(row), ())
                period = workspace, seconds(row["period_start"])
                alerts.add((*period, "final", None))
                alerts |= {(*period, "threshold", it) for it in PERCENTS if _reaches(row, it)}
                if not all(work.allowed for work in works):
                    alerts.add((*period, "first_denial", None))
    return alerts


def _row(delivery: Attempt) -> Json:
    row: Json = body_of(delivery)["data"]["usage"]
    return row


def _reaches(row: Json, percent: int) -> bool:
    return bool(100 * (row["used"] + row.get("overage", 0)) >= percent * row["limit"])


def check(book: Book, report: Report) -> None:
    deliveries: dict[Alert, list[Attempt]] = defaultdict(list)
    names: dict[str, Alert] = {}
    secrets = {it.answer["secret"] for it in book.attempts("admin/webhook") if it.status == "ok"}
    for it in book.attempts("alert"):
        deliveries[named(it)].append(it)
        own = names.setdefault(it.request["id"], named(it)) == named(it)
        report.expect("true_alerts", own, "another alert has this id", it)
        signed = all(signature(key, it.request) in it.request["signature"] for key in secrets)
        report.expect("true_alerts", signed, "the signature is wrong", it)
    for alert in due(book):
        report.count("alerts", alert[2])
        tries = deliveries.get(alert, [])
        taken = any(it.status == "ok" for it in tries)
        report.expect("alerts", taken, f"{alert} was never delivered", *tries)
    for alert, tries in deliveries.items():
        if not alert[0].startswith(("balance-", "parties-")):
            _check_truth(book, report, alert, tries)


def signature(secret: str, delivery: Json) -> str:
    key = base64.b64decode(secret.removeprefix("whsec_"))
    text = "{id}.{timestamp}.{body}".format(**delivery)
    return "v1," + base64.b64encode(hmac.digest(key, text.encode(), "sha256")).decode()


def _check_truth(book: Book, report: Report, alert: Alert, tries: list[Attempt]) -> None:
    workspace, start, kind, percent = alert
    budget = Budget(book, {"workspace": workspace})
    grants = book.calls("grant", workspace)
    rises = sum(seconds(it.outcome.answer["period_start"]) == start for it in grants)
    most = 1 if kind == "final" else 1 + rises
    ids_by_stage: dict[int, set[str]] = defaultdict(set)
    for it in tries:
        passed = sum(_reaches(_row(it), stage) for stage in DENIAL_STAGES)
        ids_by_stage[passed if kind == "first_denial" else 0].add(it.request["id"])
    for ids in ids_by_stage.values():
        report.expect("true_alerts", len(ids) <= most, f"it came under {len(ids)} ids", *tries)
    for it in tries:
        row = _row(it)
        if kind == "first_denial":
            works = budget.periods.get(budget.period(start), ())
            true = any(not work.allowed and work.sent < it.ended for work in works)
        else:
            true = row["final"] if percent is None else _reaches(row, percent)
        report.expect("true_alerts", true, "that had not happened", it)
        read_at_any_time = Attempt(it.op, it.request, 0, it.ended, it.answer)
        budget.judge_reading(report, "true_alerts", read_at_any_time, row)
