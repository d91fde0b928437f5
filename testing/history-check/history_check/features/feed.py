"""The feed, followed whole, in parts and for one workspace while everything else goes on."""

import random
import time
from collections import Counter, defaultdict
from math import inf

from ..check.faults import CLOCK_SECONDS
from ..check.report import Report
from ..history import Attempt, Json, seconds
from ..record.caller import PATIENCE_SECONDS, Caller
from .book import METER, Book
from .stage import Stage

PROMISES = {
    "feed": "each bill and refund has one true row",
    "complete": "no row comes after complete_through passed it",
    "rows_add_up": "a final period is the sum of its rows",
    "database": "PostgreSQL has each row once, as it came",
    "by_hour": "usage by the hour counts each bill once",
}
_QUERIES: list[Json] = [{}, {"part": "1/2"}, {"part": "2/2"}]
_QUERIES += [{"workspace": "subjects-1", "part": f"{part}/2"} for part in (1, 2)]
_Row = tuple[str, str, str, int, float, str | None, str | None, str]


class _Reader:
    def __init__(self, caller: Caller, query: Json) -> None:
        self._caller = caller
        self._query = query
        self._complete = -inf

    def catch_up(self) -> None:
        more = True
        while more:
            page = self._caller.send("feed", self._query | {"page_size": random.choice((20, 5000))})
            if more := page.status == "ok":
                self._query = self._query | {"cursor": page.answer["next_cursor"]}
                self._complete = seconds(page.answer["complete_through"])
                more = page.answer["has_more"] and page.answer["rows"]

    def finish(self) -> None:
        now = time.time()
        while self._complete < now and time.time() < now + PATIENCE_SECONDS:
            self.catch_up()
            time.sleep(0.05)


def start(stage: Stage) -> None:
    for query in _QUERIES:
        reader = _Reader(stage.caller, query)
        stage.repeat(reader.catch_up, 0.4)
        stage.closings.append(reader.finish)
    hourly = [{"workspace": workspace, "by": "hour"} for workspace in stage.workspaces]
    stage.repeat(lambda: stage.caller.send("usage/history", random.choice(hourly)), 0.1)


def check(book: Book, report: Report) -> None:
    feeds: dict[tuple[str | None, bool], list[Attempt]] = defaultdict(list)
    for page in book.attempts("feed"):
        if page.status == "ok":
            feeds[page.request.get("workspace"), "part" in page.request].append(page)
        else:
            report.expect("feed", not page.answered, "a good cursor was refused", page)
    made = _made(book)
    for (workspace, _), pages in feeds.items():
        due = {row: when for row, when in made.items() if workspace in (None, row[0])}
        _check_rows(report, pages, due)
    whole = [row for page in feeds.get((None, False), ()) for row in page.answer["rows"]]
    if whole:
        _check_sums(book, report, whole)
    for table in book.attempts("table"):
        _check_table(report, table.answer["rows"], whole)
    _check_hours(book, report)


def _row(kind: str, key: str, amount: int, stamp: float, of: Json) -> _Row:
    party = of.get("subject"), of.get("member")
    return (of["workspace"], key, kind, amount, stamp, *party, str(of.get("labels", {})))


def _shown(it: Json) -> _Row:
    return _row(it["type"], it["key"], it["amounts"][METER], seconds(it["decided_at"]), it)


def _made(book: Book) -> dict[_Row, float]:
    """Each row that is due, and the instant by which it had been made."""
    made = {}
    for work in (work for works in book.works.values() for work in works if work.billed):
        key = work.outcome.answer["key"]
        when = work.settled + CLOCK_SECONDS if work.outcome.op == "reserve" else work.stamp
        made[_row("billed", key, work.billed, work.stamp, work.request)] = when
        if refund := work.refund:
            made[_row("refunded", key, work.refunded, refund.stamp, work.request)] = refund.stamp
    return made


def _check_rows(report: Report, pages: list[Attempt], due: dict[_Row, float]) -> None:
    ids: set[str] = set()
    given: set[_Row] = set()
    complete: dict[str | None, float] = defaultdict(lambda: -inf)
    for page in pages:
        part = page.request.get("part")
        for it in page.answer["rows"]:
            stamp, row = seconds(it["decided_at"]), _shown(it)
            report.count("feed")
            report.expect("feed", it["id"] not in ids and row not in given, f"{it} came twice")
            known = row in due or it["workspace"].startswith("keyless-")
            report.expect("feed", known, f"no call made {it}")
            report.count("complete")
            why = f"{it} came at {page.ended}, after complete_through was {complete[part]}"
            report.expect("complete", due.get(row, stamp) >= complete[part], why)
            ids.add(it["id"])
            given.add(row)
        complete[part] = max(complete[part], seconds(page.answer["complete_through"]))
    for row in due.keys() - given:
        report.breach("feed", f"{row} never came; the feed is complete through {dict(complete)}")


def _check_table(report: Report, table: list[Json], feed: list[Json]) -> None:
    def counted(rows: list[Json]) -> Counter[tuple[str, _Row]]:
        return Counter((it["id"], _shown(it)) for it in rows)

    stored, given = counted(table), counted(feed)
    report.exercised["database"] += given.total()
    for row in (stored - given) + (given - stored):
        report.breach("database", f"the table has {stored[row]} of {row}")


def _check_sums(book: Book, report: Report, rows: list[Json]) -> None:
    for workspace in {row["workspace"] for row in rows}:
        own = [(seconds(it["decided_at"]), it) for it in rows if it["workspace"] == workspace]
        readings = book.rows({"workspace": workspace}, METER)
        finals = {row["period_start"]: (read, row) for read, row in readings if row["final"]}
        for read, usage in finals.values():
            start, end = seconds(usage["period_start"]), seconds(usage["period_end"])
            sums: Counter[str] = Counter()
            for stamp, row in own:
                sums[row["type"]] += row["amounts"][METER] * (start <= stamp < end)
            shown = usage["used"] + usage.get("overage", 0), usage.get("refunded", 0)
            report.count("rows_add_up")
            right = shown == (sums["billed"], sums["refunded"])
            report.expect("rows_add_up", right, f"the rows add up to {dict(sums)}", read)


def _check_hours(book: Book, report: Report) -> None:
    """A bill must be there once the feed is complete beyond it."""
    pages = [it for it in book.attempts("feed") if it.status == "ok" and "part" not in it.request]
    marks = [(it.ended, seconds(it.answer["complete_through"]) - CLOCK_SECONDS) for it in pages]
    for read in book.attempts("usage/history"):
        if read.status == "ok" and (works := book.works[read.request["workspace"]]):
            complete = max((through for ended, through in marks if ended < read.sent), default=-inf)
            least = sum(it.billed for it in works if it.settled < complete)
            most = sum(it.billed for it in works if it.settling < read.ended)
            shown = sum(it["amounts"][METER] for it in read.answer["history"])
            report.count("by_hour")
            report.expect("by_hour", least <= shown <= most, f"{least} to {most} was billed", read)
