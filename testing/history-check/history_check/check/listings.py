"""A page of holds shows only open ones, and a page that is the whole list shows them all."""

from ..history import Attempt
from . import holds
from .faults import Timeline
from .keys import Key
from .report import Report


def judge(keys: list[Key], attempts: list[Attempt], timeline: Timeline, report: Report) -> None:
    held = {
        key.closing.request["key"]: (key, holds.freed(key, timeline))
        for key in keys
        if "hold" in key.record
    }
    for page in attempts:
        if page.op != "holds" or not page.answered:
            continue
        rows = {row["key"]: row for row in page.answer["holds"]}
        report.expect("holds", len(rows) == len(page.answer["holds"]), "listed twice", page)
        report.expect("holds", rows.keys() <= held.keys(), "listed, but never held", page)
        for name in rows.keys() & held.keys():
            report.count("holds")
            key, freed = held[name]
            if any(rows[name][field] != key.record[field] for field in ("amounts", "decided_at")):
                key.breach(report, "holds", "listed with another record", page)
            if page.ended < key.decided.earliest or page.sent > freed.latest:
                key.breach(report, "holds", "listed, but not open", page)
        if page.answer["next_cursor"] is None:
            for name, (key, freed) in held.items():
                if key.known_at < page.sent and page.ended < freed.earliest:
                    report.count("holds", "had to be listed")
                    if name not in rows:
                        key.breach(report, "holds", "open, but not listed", page)
