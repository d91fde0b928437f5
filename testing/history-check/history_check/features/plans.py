"""Changes of plan, an edit that is applied, suspension, and the default plan."""

import random
import time
from dataclasses import replace
from functools import partial
from math import inf

from ..check.report import Report
from ..history import Json
from .book import METER, Book
from .budget import Budget, fixed
from .stage import Stage

PROMISES = {
    "plans": "a plan binds whole, and keeps the usage",
    "apply": "an applied edit reaches every workspace",
    "suspension": "it denies new work, and only while it lasts",
    "default": "a new workspace gets the default plan once",
}
SIZES = {"small": 500, "large": 1200}
FREE = 30
EDIT = 60
_NEWCOMER_SECONDS = 3


def start(stage: Stage) -> None:
    insist = stage.caller.insist
    for name, size in SIZES.items():
        limits = {METER: {"limit": size, "period": "minute"}, name: {"limit": 1, "period": "day"}}
        insist("plan/put", {"name": name, "limits": limits})
    insist("plan/put", _lifetime("free", FREE) | {"default": True, "itemise": True})
    insist("plan/put", _lifetime("edited", EDIT))

    def change(who: Json) -> None:
        changes: list[Json] = [{"plan": name} for name in SIZES]
        changes.append({"suspended": random.random() < 0.3})
        insist("workspace/put", who | random.choice(changes))

    def arrive() -> None:
        time.sleep(-time.time() % _NEWCOMER_SECONDS)
        who = {"workspace": f"new-{round(time.time() / _NEWCOMER_SECONDS)}"}
        stage.work(who)
        stage.work(who)
        stage.read(who)

    for number in (1, 2):
        who = stage.open(f"plans-{number}", {}, {"plan": "small"})
        stage.repeat(partial(stage.work, who), 0.2, threads=2)
        stage.repeat(partial(change, who), 2)
        who = stage.open(f"edited-{number}", {}, {"plan": "edited"})
        stage.repeat(partial(stage.work, who), 0.2)
    stage.repeat(arrive, 0, threads=4)
    stage.repeat(partial(_edit, stage), 5)


def _lifetime(name: str, size: int) -> Json:
    return {"name": name, "limits": {METER: {"limit": size, "period": "lifetime"}}}


def _edit(stage: Stage) -> None:
    plan = stage.caller.insist("plan/get", {"name": "edited"}).answer
    if "version" in plan and not plan.get("applying"):
        edit = _lifetime("edited", EDIT * (plan["version"] + 1)) | {"if_version": plan["version"]}
        stage.caller.send("plan/put", edit)
        stage.caller.send("plan/apply", {"name": "edited"})


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("new"):
        Budget(book, {"workspace": workspace}).judge(report, "default", fixed(FREE))
    for workspace in book.workspaces("plans"):
        _check_changes(book, report, workspace)
        _check_suspension(book, report, workspace)
    _check_edits(book, report)


def _check_changes(book: Book, report: Report, workspace: str) -> None:
    puts = book.attempts("workspace/put", workspace)
    sizes = [(it, SIZES[it.request["plan"]]) for it in puts if "plan" in it.request]
    budget = Budget(book, {"workspace": workspace})
    budget.judge(report, "plans", budget.following(book.setting(SIZES["small"], sizes)))
    for read, row in budget.rows:
        if read.request == {"workspace": workspace}:
            shown = [SIZES[it["name"]] for it in read.answer["usage"] if it["name"] in SIZES]
            whole = shown == [row.get("next_limit", row["limit"])]
            report.expect("plans", whole, "a read shows a mixture of plans", read)


def _check_suspension(book: Book, report: Report, workspace: str) -> None:
    puts = [it for it in book.attempts("workspace/put", workspace) if "suspended" in it.request]
    setting = book.setting(False, [(it, it.request["suspended"]) for it in puts])
    for work in book.works[workspace]:
        suspended = work.outcome.answer.get("suspended", False)
        report.count("suspension", "suspended" if suspended else None)
        right = suspended in setting(work.sent, work.ended)
        report.expect("suspension", right, "the workspace was set otherwise", work.outcome)


def _check_edits(book: Book, report: Report) -> None:
    """An edit binds once an apply has followed it, and the plan has ceased `applying`."""
    applies = [it for it in book.attempts("plan/apply") if it.status == "ok"]
    idle = [it for it in book.attempts("plan/get") if it.status == "ok"]
    idle = [it for it in idle if not it.answer.get("applying")]
    edits = []
    for put in book.attempts("plan/put"):
        if put.request["name"] == "edited":
            applied = next((it.ended for it in applies if it.sent >= put.ended), inf)
            done = next((it.ended for it in idle if it.sent >= applied), inf)
            edits.append((replace(put, ended=done), put.request["limits"][METER]["limit"]))
    for workspace in book.workspaces("edited"):
        budget = Budget(book, {"workspace": workspace})
        budget.judge(report, "apply", budget.following(book.setting(EDIT, edits)))
