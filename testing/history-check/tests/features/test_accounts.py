"""Doctored alerts of balances and parties, receipts, lists of members, tables and restores."""

import json

from history_check.history import Json

from .story import Story, StoryTest, at, row


def _deliver(story: Story, name: str, kind: str, data: Json, status: str = "ok") -> None:
    body = json.dumps({"type": kind, "data": {"workspace": story.workspace} | data})
    story.call("alert", {"id": name, "body": body}, status)


class AccountsTest(StoryTest):
    def test_a_low_balance(self) -> None:
        def tell(ids: str = "121", balance: int = 30, status: str = "ok") -> Story:
            story = Story("balance-1")
            story.grant("first", 100)
            story.charge(70)
            story.grant("too small", 5)
            story.grant("enough", 100)
            for name in ids:
                data = {"balance": balance if name == "1" else 35, "usage": row(100, 70)}
                _deliver(story, name, "low_balance", data, status)
            return story

        lies = {"ids": "1"}, {"ids": "123"}, {"balance": 100}, {"status": "busy"}
        self.assert_catches("low_balance", tell, *lies)

    def test_a_subjects_threshold(self) -> None:
        def tell(ids: str = "11", amount: int = 40, subject: str = "a", used: int = 40) -> Story:
            story = Story("parties-1")
            story.call("put", {"name": "subject", "anchor": at(0)})
            story.charge(amount, subject="a")
            for name in ids:
                data = {"subject": subject, "percent": 20, "usage": row(200, used)}
                _deliver(story, name, "threshold", data)
            return story

        lies = {"ids": ""}, {"ids": "12"}, {"amount": 39}, {"subject": "b"}, {"used": 39}
        self.assert_catches("party_alerts", tell, *lies)

    def test_what_paid(self) -> None:
        def tell(workspace: str, size: int, **lie: int) -> Story:
            story = Story(workspace)
            story.call("put", {"anchor": at(0)})
            story.grant("paid", 50, expires_at="never")
            story.charge(size + 20)
            story.now = 70
            paid = {"from_size": size, "from_grants": 0, "from_credit": 20, "credit_left": 30}
            story.read(row(size + 20, size + 20, final=True) | paid | lie)
            return story

        lies = {"from_size": 1}, {"from_grants": 20, "from_credit": 0}, {"credit_left": 50}
        self.assert_catches("paid", lambda **lie: tell("credit-1", 300, **lie), *lies)
        expired = {"credit_expired": 1}
        self.assert_catches("paid", lambda **lie: tell("wallet-1", 200, **lie), *lies, expired)

    def test_many_overrides_and_the_list_of_members(self) -> None:
        def tell(status: str = "ok", size: int = 10, used: int = 7, times: int = 1) -> Story:
            story, one = Story("subjects-1"), {"subject": "ann", "member": "one"}
            many = {"overrides": [one | {"name": "member", "limit": 10}]}
            story.call("overrides", many, status, answers=[{"status": "ok"}])
            story.charge(7, subject="ann", member="one")
            story.call("member/usage", one, usage=[row(10, 7, name="member")])
            listed = {"member": "one", "usage": [row(10, used)], "overrides": {"member": size}}
            story.call(
                "members", {"subject": "ann"}, members=[listed] * times, subject_overrides={}
            )
            return story

        self.assert_catches("subjects", tell, {"status": "busy"})
        self.assert_catches("members", tell, {"size": 11}, {"used": 6}, {"times": 0}, {"times": 2})

    def test_the_table(self) -> None:
        def tell(ids: str = "1", amount: int = 9) -> Story:
            story = Story("any")
            item = story.charge(9).request | {"type": "billed", "decided_at": at(5), "id": "1"}
            story.call("feed", {}, rows=[item], complete_through=at(5))
            stored = item | {"amounts": {"tokens": amount}}
            story.call("table", {}, rows=[stored | {"id": it} for it in ids])
            return story

        self.assert_catches("database", tell, {"ids": ""}, {"ids": "11"}, {"amount": 8})

    def test_a_restore(self) -> None:
        def tell(status: str = "ok", question: str = "usage", used: int = 1) -> Story:
            story = Story("any")
            before, after = {"usage": {"used": 1}}, {question: {"used": used}}
            story.call("restored", {"said": before}, status, restore={}, said=after)
            return story

        self.assert_catches("restored", tell, {"status": "failed"}, {"question": ""}, {"used": 0})
