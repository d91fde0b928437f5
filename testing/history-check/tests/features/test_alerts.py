"""Alerts that are missing, false, doubled or badly signed."""

import json

from history_check.features.alerts import signature
from history_check.history import Json

from ..honest import at
from .story import Story, StoryTest, row

_SECRET = "whsec_c2VjcmV0"


def _tell(
    refused: str = "",
    percent: int = 50,
    repeat_id: str = "threshold",
    secret: str = _SECRET,
    final_used: int = 300,
    denial: bool = True,
    idle_final: bool = True,
) -> Story:
    story = Story("alerts-steady")

    def deliver(kind: str, name: str, data: Json) -> None:
        body = json.dumps({"type": kind, "data": {"workspace": story.workspace} | data})
        request = {"id": name, "timestamp": "1", "body": body}
        request["signature"] = signature(secret, request)
        story.call("alert", request, "busy" if kind == refused else "ok")

    story.call("admin/webhook", {}, secret=_SECRET)
    story.charge(300)
    if denial:
        story.charge(301, "denied")
    deliver("threshold", "threshold", {"percent": 50, "usage": row(600, 300)})
    deliver("threshold", repeat_id, {"percent": percent, "usage": row(600, 300)})
    deliver("first_denial", "denial", {"usage": row(600, 300)})
    story.now = 70
    deliver("final", "final", {"usage": row(600, final_used, final=True)})
    story.read(row(600, 300, final=True))
    story.now = 130
    idle = row(600, 0, final=True) | {"period_start": at(60), "period_end": at(120)}
    if idle_final:
        deliver("final", "idle", {"usage": idle})
    story.read(idle)
    return story


class AlertsTest(StoryTest):
    def test_a_refused_alert_must_come_again(self) -> None:
        lies = ({"refused": kind} for kind in ("threshold", "first_denial", "final"))
        self.assert_catches("alerts", _tell, *lies)

    def test_a_period_with_no_work_needs_its_final_alert(self) -> None:
        self.assert_catches("alerts", _tell, {"idle_final": False})

    def test_false_alerts(self) -> None:
        self.assert_catches(
            "true_alerts",
            _tell,
            {"percent": 90, "repeat_id": "other"},
            {"repeat_id": "other"},
            {"repeat_id": "final"},
            {"secret": "whsec_b3RoZXI="},
            {"final_used": 299},
            {"denial": False},
        )
