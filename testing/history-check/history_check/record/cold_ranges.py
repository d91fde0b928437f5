"""A workspace that the earlier release splits, and that merges halfway through an upgrade."""

from ..history import Json
from .caller import Caller
from .cluster import Node, NotRecovered, await_that

MERGE_AFTER_SECONDS = 3
_WAYS = 4
_WORKSPACE: Json = {"workspace": "cold"}
_KEYS = 40


def _calls(op: str, kind: str, amount: int, **more: object) -> list[Json]:
    call = _WORKSPACE | {"op": op, "amounts": {"t": amount}} | more
    return [call | {"key": f"{kind} {number}"} for number in range(_KEYS)]


class ColdRanges:
    def __init__(self, caller: Caller) -> None:
        self._caller = caller

    def make(self) -> str:
        limit = {"name": "t", "limit": 10 * _KEYS, "period": "lifetime", "key": "first"}
        self._caller.insist("put", _WORKSPACE | limit)
        self._caller.insist("admin/split", _WORKSPACE | {"ways": _WAYS}, first_timeout=30)
        self._expect(_calls("charge", "charge", 1), status="allowed")
        self._expect(_calls("reserve", "hold", 5, ttl_ms=3_600_000), status="allowed")
        return f"{len(self._ranges())} ranges"

    def merge(self, upgraded: Node) -> str:
        """The leader of the first range begins the merges, so that is an upgraded node."""
        await_that(lambda: self._is_led_by(upgraded), f"{upgraded.name} does not take the lead")
        self._expect(_calls("charge", "halfway", 1), status="allowed")
        self._caller.insist("admin/split", _WORKSPACE | {"ways": 1}, first_timeout=30)
        await_that(lambda: len(self._ranges()) == 1, "the cold ranges do not merge")
        for kind in ("charge", "halfway"):
            self._expect(_calls("charge", kind, 1), status="allowed", replayed=True)
        self._expect(_calls("commit", "hold", 2), status="committed", amounts={"t": 2})
        self._expect(_calls("charge", "the rest", 6), status="allowed")
        self._expect(_calls("charge", "too much", 1), status="denied")
        return "have merged, with their keys, holds and budget"

    def _ranges(self) -> list[Json]:
        return list(self._caller.insist("admin/ranges", _WORKSPACE).answer.get("ranges", []))

    def _is_led_by(self, node: Node) -> bool:
        for first in self._ranges()[:1]:
            if first["leader"] == node.name:
                return True
            move = {"range": first["id"], "from": first["leader"], "to": node.name}
            self._caller.send("admin/move", move | {"leader_only": True}, 15)
        return False

    def _expect(self, calls: list[Json], **fields: object) -> None:
        answers = self._caller.insist_on_each(calls)
        wrong = [answer for answer in answers if answer | fields != answer]
        if wrong or len(answers) != len(calls):
            raise NotRecovered(f"{len(answers)} like {calls[0]} were answered, with {wrong[:3]}")
