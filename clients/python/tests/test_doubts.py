"""Which refusals end a call in doubt, from the table that all clients share."""

from typing import Any

import pytest
from script import LOST, ONE, Script, table
from tallyhall import Answer, Override
from test_joins import body_of

CASES = [
    (call, status, status in binds.split())
    for call, binds, in_doubt in table("doubts.csv")
    for status in f"{binds} {in_doubt}".split()
]
ARGUMENTS: dict[str, list[Any]] = {
    **{call: ["w", ONE] for call in ("charge", "reserve", "record", "check")},
    **{call: ["w", "k"] for call in ("commit", "release", "refund", "lookup")},
    **{call: ["w", "tokens"] for call in ("delete_limit", "grants")},
    **{call: ["w", "tokens", 1] for call in ("grant", "override_limit")},
    "extend": ["w", "k", 1],
    "report": ["w", "k", ONE],
    "put_limit": ["w", "tokens", 1, "day"],
    "take_back": ["w", "tokens", "k"],
    "override_limits": ["w", [Override("tokens", 1, "ann")]],
    "members": ["w", "ann"],
    "put_plan": ["w", {}],
    "history": ["w", "day"],
    "feed": [],
    "plans": [],
}


@pytest.mark.parametrize(("call", "status", "binds"), CASES)
def test_the_table(call: str, status: str, binds: bool) -> None:
    def ask(*earlier: object) -> Answer:
        method = getattr(Script(*earlier, body_of(call, status)).client(), call)
        whose = {"subject": "ann"} if call in ("override_limit", "subject_usage") else {}
        answer: Answer = method(*ARGUMENTS.get(call, ["w"]), **whose)
        return answer

    assert ask().status == status
    resent = ask(LOST)
    assert resent.status == (status if binds else "unknown")
    assert binds or f"({status}: no)" in str(resent.message)
