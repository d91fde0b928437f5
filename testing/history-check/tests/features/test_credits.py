"""Credit that moves on, rolls over, expires and is taken back."""

from .story import Story, StoryTest, at, row


class CreditsTest(StoryTest):
    def test_credit_moves_on(self) -> None:
        def tell(allowed: int = 360, denied: int = 361, limit: int = 360) -> Story:
            story = Story("credit-0")
            story.grant("paid", 100, expires_at="never")
            story.charge(340)
            story.now = 70
            story.read(row(limit, 0, minute=1))
            story.charge(denied, "denied")
            story.charge(allowed)
            return story

        self.assert_catches("credit", tell, {"allowed": 361}, {"denied": 360}, {"limit": 400})

    def test_rollover(self) -> None:
        def tell(spent: int = 100, limit: int = 1000) -> Story:
            story = Story("rollover-0")
            story.call("put", {})
            story.charge(spent)
            story.now = 70
            story.read(row(limit, 0, minute=1))
            return story

        self.assert_catches("rollover", tell, {"limit": 1100}, {"limit": 600}, {"spent": 201})

    def test_expiry(self) -> None:
        def tell(amount: int = 60, before: str = "allowed", after: str = "denied") -> Story:
            story = Story("expiring-1")
            story.grant("promo", 60, expires_at=at(10))
            story.charge(amount, before)
            story.now = 10
            story.charge(1, after)
            return story

        self.assert_catches(
            "expiring",
            tell,
            {"amount": 61},
            {"before": "denied"},
            {"amount": 1, "after": "allowed"},
        )

    def test_a_wallet(self) -> None:
        def tell(
            promo: int = 20, taken_back: int = 50, rolled: int = 150, last: str = "denied"
        ) -> Story:
            story = Story("wallet-1")

            def listing(**left: int) -> None:
                story.call(
                    "grants", {}, grants=[{"key": key, "left": n} for key, n in left.items()]
                )

            story.call("put", {"anchor": at(0)})
            story.grant("paid", 50, expires_at="never")
            story.grant("promo", 30, expires_at=at(20))
            story.grant("plain", 5)
            story.charge(215)
            listing(paid=50, promo=promo)
            story.now = 130
            listing(paid=50, rollover=rolled)
            story.call("take_back", {"key": "paid"}, "taken_back", amount=taken_back)
            story.charge(351, last)
            return story

        self.assert_catches(
            "wallet", tell, {"promo": 30}, {"taken_back": 40}, {"rolled": 200}, {"last": "allowed"}
        )

    def test_a_new_grant_pays_for_no_earlier_work(self) -> None:
        def tell(taken_back: int = 30) -> Story:
            story = Story("wallet-1")
            story.call("put", {"anchor": at(0)})
            story.grant("paid", 50, expires_at="never")
            story.charge(240)
            story.grant("mistake", 30)
            story.call("take_back", {"key": "mistake"}, "taken_back", amount=taken_back)
            return story

        self.assert_catches("wallet", tell, {"taken_back": 0})
