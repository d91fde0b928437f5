"""The checker passes an honest history, and names the promise that a doctored one breaks."""

import tempfile
import unittest
from pathlib import Path

from history_check import history
from history_check.check import check
from history_check.check.report import PROMISES

from . import test_billing, test_debt
from .doctors import Doctor, amend, ask, both, fault, repeated
from .honest import Script, answer, at, denied, tokens, usage


def charged(key: str, second: float) -> Doctor:
    record = {"decision": "allowed", "amounts": tokens(0), "decided_at": at(second)}
    return amend(f"lookup {key}", status="found", **record)


def without_bad_disk(script: Script) -> None:
    script.faults = [fault for fault in script.faults if fault.fault != "old_disk"]


def rival_wins_too(script: Script) -> None:
    cut = script.calls["cut"]
    script.add("rival", 18, "put", cut.answer, **cut.request | {"key": "rival"})


def grant_repeats(script: Script) -> None:
    grant = script.calls["grant"]
    script.add("again", 16.5, "grant", grant.answer, **grant.request)


def seen_open_after_its_commit(script: Script) -> None:
    script.add(
        "late look", 12, "lookup", script.calls["lookup h"].answer | {"hold": "open"}, key="h"
    )


def without_echo(script: Script) -> None:
    del script.calls["resend"].answer["key"]


def backdated(status: str) -> Doctor:
    def doctor(script: Script) -> None:
        ask("ancient", first_sent_at=at(-48 * 3600))(script)
        if status == "allowed":
            both(amend("ancient", status=status, decided_at=at(23)), charged("o", 23))(script)

    return doctor


def denied_beside_an_expired_hold(second: float) -> Doctor:
    return lambda script: script.add("wait", second, "check", denied(second), amounts=tokens(45))


def grant_and_small_raise(limit: int) -> Doctor:
    """After a cut to 20 with 55 used."""

    def doctor(script: Script) -> None:
        later = ("raise", "after raise", "delete", "while deleted", "export", "put again", "get")
        for label in (*later, "invoice", "batch", "lookup e"):
            del script.calls[label]
        granted = answer("granted", amount=5, period_start=at(0))
        script.add("top-up", 19.2, "grant", granted, name="tokens", key="top-up", amount=5)
        small = script.calls["cut"].answer | {"limit": 21, "version": 4}
        put = {"name": "tokens", "key": "small", "limit": 21, "period": "minute"}
        script.add("small raise", 19.6, "put", small, **put)
        script.add("read it", 19.8, "usage", answer("ok", usage=usage(limit, 55, next_limit=21)))

    return doctor


def denied_after_the_cut(amount: int) -> Doctor:
    return lambda script: script.add("try", 19.2, "check", denied(19.2), amounts=tokens(amount))


def read_during_the_cut(next_limit: int) -> Doctor:
    shown = answer("ok", usage=usage(110, 55, next_limit=next_limit))
    return lambda script: script.add("during cut", 18, "usage", shown)


LONGER_RETENTION = fault("retention", 10, target="node1 up to 72")
LOSE_A = amend("lookup a", status="not_found")
SHORT = {"amounts": tokens(22), "shortfall": tokens(3)}
DOCTORED: list[tuple[str, str, Doctor]] = [
    ("P1", "two first answers", amend("resend", replayed=False)),
    ("P1", "a key counted twice", amend("invoice", usage=usage(210, 90, final=True))),
    ("P2", "a lost key", both(without_bad_disk, LOSE_A)),
    ("P2", "lost usage", amend("invoice", usage=usage(210, 59, final=True))),
    ("P3", "another decision", amend("resend", **denied(1))),
    ("P3", "another stamp", amend("resend", decided_at=at(3))),
    ("P4", "a charge by finish-only", both(amend("finish", status="lost"), charged("b", 4))),
    ("P4", "voided, then charged", charged("b", 4)),
    (
        "P5",
        "one too many",
        both(amend("denial", status="allowed"), amend("lookup d", decision="allowed")),
    ),
    ("P5", "a read above the limit", amend("read", usage=usage(54, 55))),
    ("P6", "busy, yet charged", charged("c", 5)),
    ("P6", "busy, yet committed", amend("commit", status="busy", retry_after_ms=1)),
    ("P6", "no_limit, yet charged", charged("f", 26)),
    ("P6", "too_old, yet charged", charged("o", 23)),
    ("P6", "not_found, yet committed", amend("commit", status="not_found")),
    ("P6", "mismatch, yet committed", amend("commit", status="mismatch")),
    ("P7", "a stale read", amend("read", usage=usage(100, 54))),
    ("P7", "usage from nowhere", amend("read", usage=usage(100, 56))),
    ("P7", "a wrong remainder", amend("read", usage=usage(100, 55, remaining=46))),
    (
        "P8",
        "one unit stranded",
        both(ask("denial", amounts=tokens(45)), amend("lookup d", amounts=tokens(45))),
    ),
    ("P8", "a check that fitted", amend("check", **denied(15))),
    ("P8", "denied for a hold that had expired", denied_beside_an_expired_hold(11.1)),
    ("P9", "a key lost with a disk", LOSE_A),
    ("P9", "a key lost with a file", both(without_bad_disk, fault("old_file", 30), LOSE_A)),
    (
        "P9",
        "a jump believed",
        both(fault("clocks_ahead", 13), amend("lookup d", decided_at=at(7214))),
    ),
    (
        "P9",
        "a wrong clock's stamp",
        both(fault("wrong_clock", 13), amend("lookup d", decided_at=at(19))),
    ),
    ("statuses", "a refusal with 200", lambda s: setattr(s.calls["denial"], "code", 200)),
    ("statuses", "no Retry-After", lambda s: setattr(s.calls["refused"], "retry_after", None)),
    ("statuses", "a bare 429", lambda s: setattr(s.calls["denial"], "retry_after", None)),
    ("statuses", "a wait of -1", lambda s: setattr(s.calls["denial"], "retry_after", "-1")),
    ("echo", "another key", amend("charge", key="b")),
    ("echo", "another workspace in a refusal", amend("refused", workspace="x")),
    ("echo", "no key", without_echo),
    ("echo", "none in a batch", lambda s: s.calls["batch"].answer["answers"][1].pop("workspace")),
    ("batch", "answers swapped", lambda s: s.calls["batch"].answer["answers"].reverse()),
    ("batch", "an answer missing", lambda s: s.calls["batch"].answer["answers"].pop()),
    ("replays", "unmarked", both(amend("charge", replayed=True), amend("resend", replayed=False))),
    ("replays", "a lookup names another limit", amend("lookup d", limit="other")),
    ("marks", "a lone attempt marked", amend("commit", replayed=True)),
    ("marks", "a lone grant marked", amend("grant", replayed=True)),
    ("marks", "expired afresh", amend("late commit", replayed=False)),
    ("marks", "a release of an expired hold marked", amend("late release", replayed=True)),
    ("marks", "an extension marked", amend("extend", replayed=True)),
    (
        "mismatch",
        "taken for a replay",
        amend("other amount", **answer("allowed", decided_at=at(1), replayed=True)),
    ),
    ("mismatch", "a true resend refused", amend("resend", status="mismatch")),
    ("too_old", "taken for new", amend("ancient", status="allowed", decided_at=at(23))),
    ("too_old", "beyond the default retention", backdated("allowed")),
    ("too_old", "within one node's retention", both(LONGER_RETENTION, backdated("too_old"))),
    ("settling", "a commit undone", amend("lookup h", hold="expired")),
    ("settling", "a hold reopened", seen_open_after_its_commit),
    (
        "shortfall",
        "the excess fitted",
        both(amend("commit", **SHORT), amend("lookup h", committed=tokens(22))),
    ),
    ("overage", "overage from nowhere", amend("read", usage=usage(100, 55, overage=1))),
    ("shortfall", "more than was asked", amend("lookup h", committed=tokens(26))),
    ("extend", "an extension lost", amend("lookup h", expires_at=at(11))),
    ("expiry", "still held", amend("read", usage=usage(100, 55, held=10))),
    (
        "expiry",
        "too soon",
        both(ask("reserve x", ttl_ms=9000), amend("lookup x", expires_at=at(18))),
    ),
    ("holds", "an open one left out", amend("list", holds=[])),
    ("holds", "a committed one listed", repeated("list", 12)),
    ("check", "it did not fit", ask("check", amounts=tokens(46))),
    ("include_usage", "read before deciding", amend("commit", usage=usage(100, 30, held=20))),
    ("changes", "a raise ignored", amend("after raise", usage=usage(110, 55, next_limit=200))),
    ("changes", "a late copy undoes a change", amend("get", limit=20, version=7)),
    ("changes", "a late copy taken for new", repeated("create", 82, version=7)),
    ("changes", "a version goes back", amend("get", version=4)),
    ("cuts", "a cut ignored", amend("after cut", usage=usage(66, 55, next_limit=20))),
    ("cuts", "a cut takes from a grant", amend("after cut", usage=usage(64, 55, next_limit=20))),
    ("cuts", "a grant after a cut gives too little", grant_and_small_raise(69)),
    ("P8", "denied what a grant has left after a cut", denied_after_the_cut(10)),
    ("cuts", "a cut not shown", amend("after cut", usage=usage(65, 55))),
    ("cuts", "a cut shown half done", read_during_the_cut(60)),
    ("cuts", "a small raise on top of what is used", grant_and_small_raise(71)),
    ("grants", "added twice", amend("after grant", usage=usage(120, 55, next_limit=100))),
    ("grants", "two first answers", grant_repeats),
    ("if_version", "two winners", rival_wins_too),
    ("if_version", "a stale condition passes", ask("cut", if_version=1)),
    (
        "deletes",
        "charged while deleted",
        both(amend("while deleted", status="allowed", decided_at=at(26)), charged("f", 26)),
    ),
    ("deletes", "no_limit on a live limit", amend("check", status="no_limit")),
    ("deletes", "usage left out of an export", amend("export", usage=[])),
    ("deletes", "listed unasked", lambda s: s.calls["export"].request.pop("include_deleted")),
    ("periods", "a wrong reset", amend("denial", resets_at=at(120))),
    ("final", "before the end", amend("read", usage=usage(100, 55, final=True))),
    ("final", "never", amend("invoice", usage=usage(210, 60))),
    ("recovery", "no healing", fault("kill", 50, "node1 is not ready")),
    ("recovery", "a key unanswered", amend("lookup a", status="lost")),
]


class CheckTest(unittest.TestCase):
    def test_an_honest_history_passes(self) -> None:
        report = check(Script().history())
        assert report.passed, report

    def test_each_doctored_history_breaks_its_promise(self) -> None:
        for promise, how, doctor in DOCTORED:
            with self.subTest(f"{promise}: {how}"):
                script = Script()
                doctor(script)
                report = check(script.history())
                assert promise in report.broken, report
                assert not report.passed

    def test_the_verdict_names_each_broken_promise_in_a_few_lines(self) -> None:
        for promise, how, doctor in DOCTORED:
            with self.subTest(f"{promise}: {how}"):
                script = Script()
                doctor(script)
                verdict = check(script.history()).verdict(script.faults).splitlines()
                assert any(it.startswith(f"BROKEN {promise},") for it in verdict), verdict
                assert len(verdict) <= 20
                assert verdict[-1] == "FAILED"

    def test_each_promise_has_a_doctored_history_and_a_row_in_the_readme(self) -> None:
        readme = (Path(__file__).parents[1] / "README.md").read_text()
        doctored = DOCTORED + test_billing.DOCTORED + test_debt.DOCTORED
        assert {promise for promise, _, _ in doctored} == set(PROMISES)
        assert [name for name in PROMISES if f"\n| {name} |" not in readme] == []

    def test_an_attempt_in_doubt_may_have_counted(self) -> None:
        script = Script()
        both(amend("refused", status="lost"), charged("c", 5))(script)
        assert not check(script.history()).broken

    def test_a_cut_falls_when_its_hold_ends(self) -> None:
        for limit, broken in ((65, False), (70, True)):
            script = Script()
            held = answer("allowed", decided_at=at(17.5), hold="open", expires_at=at(47.5))
            script.add("hold", 17.5, "reserve", held, key="r", amounts=tokens(5), ttl_ms=30_000)
            script.amend("after cut", usage=usage(70, 55, 5, next_limit=20))
            script.add("give back", 19.2, "release", answer("released"), key="r")
            record = {"decision": "allowed", "amounts": tokens(5), "hold": "released"}
            script.add("lookup r", 80, "lookup", held | record | {"status": "found"}, key="r")
            small = script.calls["cut"].answer | {"limit": 21, "version": 4}
            put = {"name": "tokens", "key": "small", "limit": 21, "period": "minute"}
            script.add("small raise", 19.6, "put", small, **put)
            script.add(
                "read it", 19.8, "usage", answer("ok", usage=usage(limit, 55, next_limit=21))
            )
            assert ("cuts" in check(script.history()).broken) == broken

    def test_the_right_side_of_each_edge_passes(self) -> None:
        for doctor in (
            backdated("too_old"),
            both(LONGER_RETENTION, backdated("allowed")),
            denied_beside_an_expired_hold(10.9),
            grant_and_small_raise(70),
            denied_after_the_cut(11),
        ):
            script = Script()
            doctor(script)
            report = check(script.history())
            assert not report.broken, report

    def test_a_read_during_a_cut_may_show_either_size(self) -> None:
        for size in (100, 20):
            script = Script()
            read_during_the_cut(size)(script)
            assert not check(script.history()).broken

    def test_a_history_in_which_nothing_was_at_stake_fails(self) -> None:
        assert not check(history.History()).passed

    def test_the_file_keeps_every_event(self) -> None:
        written = Script().history()
        with tempfile.TemporaryDirectory() as folder:
            part, file = Path(folder, "part"), Path(folder, "history.jsonl")
            lines = [*map(history.line, written.attempts), *map(history.line, written.faults)]
            part.write_text("".join(lines))
            history.join([part], file)
            assert history.read(file) == written
