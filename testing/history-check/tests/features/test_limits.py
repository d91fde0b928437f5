"""Subjects, rates, the gate, soft limits and refunds."""

from history_check.history import Fault

from .story import START, Story, StoryTest, at, row


class LimitsTest(StoryTest):
    def test_outcomes(self) -> None:
        def tell(first: str = "allowed", second: str = "allowed") -> Story:
            story = Story("any")
            story.charge(1, first, key="a")
            story.charge(1, second, key="a").answer["decided_at"] = at(5)
            return story

        lies = {"second": "denied"}, {"first": "no_limit"}, {"first": "lost", "second": "busy"}
        self.assert_catches("outcomes", tell, *lies)

    def test_a_subjects_override(self) -> None:
        def tell(
            fits: str = "allowed", beyond: str = "denied", used: int = 10, limit: int = 10
        ) -> Story:
            story, ann = Story("subjects-1"), {"subject": "ann"}
            story.call("subject/put", ann | {"limit": 10})
            story.charge(200, subject="bob")
            story.charge(10, fits, "subject", subject="ann")
            story.charge(1, beyond, "subject", subject="ann")
            story.call("subject/usage", ann, usage=[row(limit, used, name="subject")])
            return story

        self.assert_catches(
            "subjects",
            tell,
            {"fits": "denied", "used": 0},
            {"beyond": "allowed", "used": 11, "limit": 11},
            {"used": 9},
            {"limit": 300},
        )

    def test_an_override_in_doubt_may_arrive_until_all_nodes_are_killed(self) -> None:
        def tell(fault: str = "kill") -> Story:
            story, member = Story("subjects-1"), {"subject": "ann", "member": "one"}
            story.call("member/put", member | {"limit": 99}, "lost")
            story.history.faults.append(Fault(fault, "", START + 6, START + 7))
            story.now = 8
            story.call("member/put", member | {"limit": 10})
            story.call("member/usage", member, usage=[row(99, 0, name="member")])
            return story

        self.assert_catches("subjects", tell, {"fault": "kill_all"})

    def test_sliding(self) -> None:
        def tell(within: str = "denied", after: str = "allowed") -> Story:
            story = Story("sliding-1")
            for story.now, status in ((5, "allowed"), (7.9, within), (12, after)):
                story.charge(35, status, "each", subject="ann")
            return story

        self.assert_catches("sliding", tell, {"within": "allowed"}, {"after": "denied"})

    def test_concurrent(self) -> None:
        def tell(beside: str = "denied", after: str = "allowed") -> Story:
            story = Story("concurrent-1")
            story.decide("reserve", 10, subject="ann", key="a")
            story.decide("reserve", 9, beside, subject="bob").answer["limit"] = "tokens"
            story.decide("commit", 10, "committed", key="a")
            story.decide("reserve", 9, after, subject="cy").answer["limit"] = "tokens"
            return story

        self.assert_catches("concurrent", tell, {"beside": "allowed"}, {"after": "denied"})

    def test_the_gate_with_ids(self) -> None:
        def tell(used: int = 3) -> Story:
            story = Story("gate-1")
            story.decide("gate", 3, "lost", key="a")
            story.decide("gate", 3, key="a")
            story.read(row(1500, used))
            return story

        self.assert_catches("gate", tell, {"used": 6}, {"used": 0})

    def test_the_gate_without_ids(self) -> None:
        def tell(used: int = 2, refunded: int = 1) -> Story:
            story = Story("keyless-1")
            for status in ("allowed", "lost", "busy"):
                story.call("gate", {"amounts": {"tokens": 1}}, status)
            story.read(row(100, used, refunded=refunded)).closing = True
            return story

        self.assert_catches("gate", tell, {"used": 3}, {"refunded": 2})

    def test_soft(self) -> None:
        def tell(
            status: str = "allowed", used: int = 500, overage: int = 100, held: int = 7
        ) -> Story:
            story = Story("soft-1")
            story.charge(600)
            story.decide("reserve", 7, status)
            story.read(row(500, used, overage=overage, held=held))
            return story

        self.assert_catches(
            "soft",
            tell,
            {"status": "denied", "held": 0},
            {"used": 499, "overage": 101},
            {"overage": 0},
            {"held": 0},
        )

    def test_refunds(self) -> None:
        def tell(second: int = 10, answered: int = 4, limit: int = 904, refunded: int = 4) -> Story:
            story = Story("refunds-1")
            story.charge(9, key="a")
            story.now = second
            story.decide("refund", 4, "refunded", key="a").answer["amounts"] = {"tokens": answered}
            story.read(row(limit, 9, refunded=refunded))
            return story

        self.assert_catches(
            "refunds",
            tell,
            {"second": 70},
            {"limit": 900},
            {"refunded": 8},
            {"answered": 9, "limit": 909, "refunded": 9},
        )
