"""Charges at a rate at which a workspace is cut by steps. Each key's outcome is one letter.

`a` is allowed, `r` is allowed in a replay, and `b` was given up after refusals alone.
"""

from collections import Counter, defaultdict

from ..backups.jobs import Name
from ..check.report import Report
from ..history import Attempt
from .closing import Closing

PROMISES = {"hot": "a hot workspace's usage is its allowed keys"}
_LOOKED_UP = 50
"""One key in this many is looked up, and the total covers the rest."""


def sample_of(flood: Attempt) -> dict[Name, str]:
    workspace, prefix = flood.request["workspace"], flood.request["key"]
    outcomes = list(enumerate(flood.answer.get("outcomes", "")))[::_LOOKED_UP]
    return {(workspace, f"{prefix}/{index}"): letter for index, letter in outcomes}


def check(attempts: list[Attempt], closing: Closing, report: Report) -> None:
    letters: dict[str, Counter[str]] = defaultdict(Counter)
    for it in (it for it in attempts if it.op == "flood"):
        letters[it.request["workspace"]].update(it.answer.get("outcomes", "?"))
        for name, letter in sample_of(it).items():
            found = closing.lookups.get(name)
            right = found is not None and closing.billed(name, "calls") == (letter != "b")
            report.expect("hot", right, f"{name} was told {letter}, and is {found}")
    for workspace, told in letters.items():
        report.exercised["hot"] += told.total()
        report.details["hot"].update({"refused": told["b"], "replayed": told["r"]})
        taken = closing.taken(workspace, "calls")
        right = taken == told["a"] + told["r"] and not told["?"]
        report.expect("hot", right, f"{workspace} has {taken} calls, and was told {told}")
        listings = (it for it in attempts if it.op == "admin/ranges" and it.status == "ok")
        own = (it for it in listings if it.request.get("workspace") == workspace)
        report.details["hot"][f"steps of {workspace}"] = len(
            {len(it.answer["ranges"]) for it in own}
        )
