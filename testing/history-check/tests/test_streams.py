"""A streamed batch is recorded as a plain one, so that the same rules judge it."""

import unittest

from history_check.record.caller import parse_stream


class StreamTest(unittest.TestCase):
    def test_lines_are_put_in_order_and_resent_becomes_the_header(self) -> None:
        body = b'{"index":1,"status":"denied","resent":true}\n{"index":0,"status":"allowed"}\n'
        answers = [{"status": "allowed"}, {"status": "denied"}]
        assert parse_stream(body) == ({"status": "ok", "answers": answers}, 2)

    def test_a_repeated_or_missing_index_leaves_too_few_answers(self) -> None:
        for second in (b'{"index":0}', b'{"index":2}', b"{}", b"not JSON"):
            answer, _ = parse_stream(b'{"index":0}\n' + second)
            assert answer["answers"] == []
