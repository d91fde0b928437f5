"""One wrong mark breaks the rule, and so do more resends than faults can cause."""

import unittest

from history_check.check import check
from history_check.history import Fault

from .honest import START, Script

FIRST_ANSWERS = ("nothing", "denial", "finish", "commit", "grant")


def under_faults() -> Script:
    script = Script()
    script.faults.append(Fault("kill", "", START, START + 30))
    return script


def broken(script: Script) -> set[str]:
    return set(check(script.history()).broken)


def resent_grants(count: int, at_once: bool) -> Script:
    """Calls that one node got at the same instant are one request, as a batch's are."""
    script = under_faults()
    grant = script.calls["grant"]
    marked = grant.answer | {"replayed": True, "amount": 0}
    for n in range(count):
        key, second = f"g{n}", 16 if at_once else 16 + n / 100
        request = grant.request | {"key": key, "amount": 0}
        script.add(key, second, "grant", marked | {"key": key}, **request)
        script.calls[key].resent = 1
    return script


class MarksTest(unittest.TestCase):
    def test_a_lone_mark_needs_the_nodes_word_even_during_a_fault(self) -> None:
        for label in FIRST_ANSWERS:
            with self.subTest(label):
                script = under_faults()
                script.amend(label, replayed=True)
                assert broken(script) == {"marks"}
                script.calls[label].resent = 1
                assert not broken(script)

    def test_the_nodes_word_is_not_taken_where_nothing_can_have_made_it_resend(self) -> None:
        script = Script()
        script.amend("grant", replayed=True)
        script.calls["grant"].resent = 1
        assert broken(script) == {"marks"}
        script.calls["grant"].sent -= 0.45
        assert not broken(script)

    def test_resent_goes_only_with_a_mark(self) -> None:
        script = under_faults()
        script.calls["commit"].resent = 1
        assert broken(script) == {"marks"}

    def test_in_a_batch_only_the_calls_own_bit_counts(self) -> None:
        for bits, expected in ((0b01, set()), (0b10, {"marks"})):
            script = under_faults()
            script.calls["batch"].answer["answers"][0]["replayed"] = True
            script.calls["batch"].resent = bits
            assert broken(script) == expected

    def test_a_lost_attempt_explains_only_a_mark_that_came_after_it_was_sent(self) -> None:
        for second, expected in ((15.9, set()), (16.5, {"marks"})):
            script = under_faults()
            script.amend("grant", replayed=True)
            script.add("lost", second, "grant", {"status": "lost"}, **script.calls["grant"].request)
            assert broken(script) == expected

    def test_one_wrong_mark_shows_among_many_right_ones(self) -> None:
        script = resent_grants(200, at_once=True)
        assert not broken(script)
        script.calls["g7"].resent = 0
        assert broken(script) == {"marks"}

    def test_the_nodes_word_is_taken_for_only_a_few_requests(self) -> None:
        assert not broken(resent_grants(3, at_once=False))
        assert broken(resent_grants(4, at_once=False)) == {"marks"}
