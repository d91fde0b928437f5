"""Rows that are missing, doubled, wrong or late."""

from .story import Story, StoryTest, at, row


def _tell(
    ids: str = "1", subject: str = "ann", complete: int = 5, used: int = 9, status: str = "ok"
) -> Story:
    story = Story("any")
    charge = story.charge(9, subject="ann")
    item = charge.request | {"type": "billed", "decided_at": at(5), "subject": subject}
    story.call("feed", {}, status, rows=[], complete_through=at(complete))
    story.now = 70
    story.read(row(100, used, final=True))
    story.call("feed", {}, rows=[item | {"id": it} for it in ids], complete_through=at(70))
    return story


class FeedTest(StoryTest):
    def test_each_row_once(self) -> None:
        lies = {"ids": ""}, {"ids": "11"}, {"ids": "12"}, {"subject": "bob"}, {"status": "conflict"}
        self.assert_catches("feed", _tell, *lies)

    def test_complete_through(self) -> None:
        self.assert_catches("complete", _tell, {"complete": 6})

    def test_sums(self) -> None:
        self.assert_catches("rows_add_up", _tell, {"used": 10})

    def test_usage_by_the_hour(self) -> None:
        def tell(total: int = 9) -> Story:
            story = _tell()
            story.call("usage/history", {}, history=[{"amounts": {"tokens": total}}])
            return story

        self.assert_catches("by_hour", tell, {"total": 0}, {"total": 18})
