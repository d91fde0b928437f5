"""Limits for each subject and member, whose overrides keep changing."""

import random
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

from ..check.report import Report
from ..history import Attempt, Json
from .book import METER, Book, Bounds
from .budget import Budget, fixed
from .stage import Stage, minutely, new_key

PROMISES = {
    "subjects": "each level counts, by its own override",
    "members": "the list has each member, and its override",
}
WHOLE = 1500
SIZES = {"subject": 300, "member": 170}
_SUBJECTS = [{"subject": name} for name in ("ann", "bob", "cy", "di", "ed", "flo")]
_MEMBERS = [it | {"member": name} for it in _SUBJECTS for name in ("one", "two")]
_LEVELS = [("subject", it) for it in _SUBJECTS] + [("member", it) for it in _MEMBERS]


def start(stage: Stage) -> None:
    limits = {level: minutely(size) | {"per": level} for level, size in SIZES.items()}
    who = stage.open("subjects-1", limits | {METER: minutely(WHOLE)})
    stage.repeat(lambda: stage.work(who | random.choice(_MEMBERS)), 0.2, threads=4)
    stage.repeat(lambda: stage.read(who | random.choice(_LEVELS)[1]), 0.2)
    stage.repeat(partial(_override, stage, who), 1)
    stage.repeat(lambda: stage.caller.send("members", who | random.choice(_SUBJECTS)), 0.3)
    for level, party in _LEVELS:
        stage.closings.append(partial(stage.caller.insist, f"{level}/usage", who | party))


def _override(stage: Stage, who: Json) -> None:
    level, party = random.choice(_LEVELS)
    request = who | party | {"name": level}
    if random.random() < 0.3:
        many = [_any_override(*it) for it in random.sample(_LEVELS, random.randint(2, 8))]
        stage.caller.insist("overrides", who | {"key": new_key(), "overrides": many})
    elif random.random() < 0.3:
        stage.caller.insist(f"{level}/delete", request)
    else:
        stage.caller.insist(f"{level}/put", request | {"limit": random.randrange(2 * SIZES[level])})


def _any_override(level: str, party: Json) -> Json:
    change = (
        {"delete": True} if random.random() < 0.3 else {"limit": random.randrange(SIZES[level])}
    )
    return party | {"name": level} | change


def _changes(book: Book, workspace: str, level: str) -> Iterator[Attempt]:
    """Each of many overrides counts as a call of its own."""
    for op in ("put", "delete"):
        yield from book.attempts(f"{level}/{op}", workspace)
    for call in book.attempts("overrides", workspace):
        for index, it in enumerate(call.request["overrides"]):
            if it["name"] == level:
                answer = call.answer["answers"][index] if call.status == "ok" else call.answer
                yield replace(call, request=it, answer=answer)


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("subjects"):
        Budget(book, {"workspace": workspace}).judge(report, "subjects", fixed(WHOLE))
        for it in book.attempts("overrides", workspace):
            report.note("subjects", f"bulk {it.status}")
        for level, party in _LEVELS:
            overrides = [
                (it, it.request.get("limit", SIZES[level]))
                for it in _changes(book, workspace, level)
                if party.items() <= it.request.items()
            ]
            budget = Budget(book, {"workspace": workspace} | party, level)
            setting = book.setting(SIZES[level], overrides)
            budget.judge(report, "subjects", budget.following(setting))
            for read in book.attempts("members", workspace):
                if read.status == "ok" and read.request["subject"] == party["subject"]:
                    _check_listed(report, read, party, budget, setting(read.sent, read.ended))


def _check_listed(report: Report, read: Attempt, party: Json, budget: Budget, size: Bounds) -> None:
    own = [it for it in read.answer["members"] if it["member"] == party.get("member")]
    sizes = own[0]["overrides"] if own else read.answer["subject_overrides"]
    report.count("members")
    right = len(own) <= 1 and size[0] <= sizes.get(budget.name, SIZES[budget.name]) <= size[1]
    report.expect("members", right, f"{party} should be there once, with a size in {size}", read)
    for row in own[0]["usage"] if own and budget.rows else ():
        budget.judge_reading(report, "members", read, row)
    if "member" in party and budget.rows and not own:
        works = budget.periods.get(budget.period(read.sent), ())
        worked = any(it.billed and it.settled < read.sent for it in works)
        report.expect("members", not worked, f"{party} is missing", read)
