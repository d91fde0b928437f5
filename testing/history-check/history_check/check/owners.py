"""An open hold has one owner, and only a reserve by another is turned away."""

from ..history import Attempt
from .keys import Key
from .report import Report


def _owner(attempt: Attempt) -> str:
    return str(attempt.request.get("owner", ""))


def judge(key: Key, report: Report) -> None:
    admitted = [
        a
        for a in key.opening
        if a.status == "allowed"
        and (a.answer.get("hold") == "open" or not a.answer.get("replayed"))
    ]
    owners = set(map(_owner, admitted))
    if "hold" in key.record and len(set(map(_owner, key.opening))) > 1:
        report.count("owner")
    if len(owners) > 1:
        key.breach(report, "owner", "two owners may go ahead", *admitted)
    for attempt in key.opening:
        if attempt.status == "conflict":
            report.count("owner", "turned away")
            rival = any(_owner(a) != _owner(attempt) and a.sent < attempt.ended for a in key.causes)
            held = "hold" in key.record and attempt.answer.get("hold") == "open"
            if not (held and rival) or _owner(attempt) in owners:
                key.breach(report, "owner", "turned away, but no other owner held it", attempt)
