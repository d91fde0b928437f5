"""Changes of plan, edits, suspension and the default plan."""

from .story import Story, StoryTest, row


class PlansTest(StoryTest):
    def test_a_change(self) -> None:
        def tell(limit: int = 1200, used: int = 400, beside: str = "large") -> Story:
            story = Story("plans-1")
            story.charge(400)
            story.call("workspace/put", {"plan": "large"})
            story.read(row(limit, used), row(1, 0, name=beside))
            return story

        self.assert_catches("plans", tell, {"limit": 500}, {"used": 0}, {"beside": "small"})

    def test_an_edit(self) -> None:
        def tell(applying: bool = True) -> Story:
            story = Story("edited-1")
            story.call("plan/put", {"name": "edited", "limits": {"tokens": {"limit": 120}}})
            story.call("plan/apply", {"name": "edited"})
            story.call("plan/get", {"name": "edited"}, applying=applying)
            story.read(row(60, 0))
            return story

        self.assert_catches("apply", tell, {"applying": False})

    def test_suspension(self) -> None:
        def tell(during: bool = True, after: bool = False) -> Story:
            story = Story("plans-1")
            for setting, denied in ((True, during), (False, after)):
                story.call("workspace/put", {"suspended": setting})
                story.decide("charge", 1, "denied" if denied else "allowed").answer["suspended"] = (
                    denied
                )
            return story

        self.assert_catches("suspension", tell, {"during": False}, {"after": True})

    def test_the_default_plan(self) -> None:
        def tell(second: str = "denied") -> Story:
            story = Story("new-1")
            story.charge(30)
            story.read(row(30, 30))
            story.charge(30, second)
            return story

        self.assert_catches("default", tell, {"second": "allowed"})
