"""Limits for each subject and member, whose overrides keep changing."""

import random
from functools import partial

from ..check.report import Report
from ..history import Json
from .book import METER, Book
from .budget import Budget, fixed
from .stage import Stage, minutely

PROMISES = {"subjects": "each level counts, by its own override"}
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
    for level, party in _LEVELS:
        stage.closings.append(partial(stage.caller.insist, f"{level}/usage", who | party))


def _override(stage: Stage, who: Json) -> None:
    level, party = random.choice(_LEVELS)
    request = who | party | {"name": level}
    if random.random() < 0.3:
        stage.caller.insist(f"{level}/delete", request)
    else:
        stage.caller.insist(f"{level}/put", request | {"limit": random.randrange(2 * SIZES[level])})


def check(book: Book, report: Report) -> None:
    for workspace in book.workspaces("subjects"):
        Budget(book, {"workspace": workspace}).judge(report, "subjects", fixed(WHOLE))
        for level, party in _LEVELS:
            overrides = [
                (it, it.request.get("limit", SIZES[level]))
                for op in ("put", "delete")
                for it in book.attempts(f"{level}/{op}", workspace)
                if party.items() <= it.request.items()
            ]
            budget = Budget(book, {"workspace": workspace} | party, level)
            size = budget.following(book.setting(SIZES[level], overrides))
            budget.judge(report, "subjects", size)
