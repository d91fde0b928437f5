"""An honest history of work beyond a limit, owners, a replacement and invoices."""

from typing import Any

from history_check.history import Json

from .honest import Script, answer, at, found, tokens, usage

SHORT = {"amounts": tokens(100), "shortfall": tokens(300)}
KATHMANDU_HOUR = {"period_start": at(-2700), "period_end": at(900)}


def rate(used: int, overage: int, **more: Any) -> list[Json]:
    return usage(100, used, name="rate", overage=overage, **more)


def bill(used: int, overage: int = 0, **more: Any) -> list[Json]:
    return usage(1000, used, name="bill", overage=overage, **KATHMANDU_HOUR | more)


def lifetime(used: int) -> list[Json]:
    return usage(2000, used, name="bill", period_end=None)


def exported(rows: list[Json]) -> Json:
    return answer("ok", usage=[row | {"workspace": "w"} for row in rows])


class Billing(Script):
    """100 tokens a minute and 1,000 an hour, which a lifetime of 2,000 then replaces."""

    def _write(self) -> None:
        self._put("rate", 0, 100, 1, name="rate")
        self._put("bill", 0, 1000, 1, name="bill", period="hour", time_zone="Asia/Kathmandu")
        held = answer("allowed", decided_at=at(1), hold="open", expires_at=at(61))
        hold = {"key": "h", "amounts": tokens(50)}
        self.add("reserve", 1, "reserve", held, **hold, owner="a")
        self.add("rival", 2, "reserve", answer("conflict", hold="open"), **hold, owner="b")
        self.add("commit", 3, "commit", answer("committed", **SHORT), key="h", amounts=tokens(400))
        ended = held | {"hold": "committed", "replayed": True}
        self.add("late rival", 4, "reserve", ended, **hold, owner="b")
        self.add("read", 5, "usage", answer("ok", usage=rate(100, 300) + bill(400)))
        self._record("r", 6, 20)
        self.add("settle r", 7, "release", answer("mismatch"), key="r")
        self.add("read again", 8, "usage", answer("ok", usage=rate(100, 320) + bill(420)))
        denied = answer("denied", decided_at=at(9), limit="bill", resets_at=at(900))
        self.add("check", 9, "check", denied, amounts=tokens(581))

        self._put("replace", 10, 2000, 2, name="bill", period="lifetime", replace=True)
        self._record("meanwhile", 10, 7)
        self._record("after", 11, 3)
        self.add("replaced", 12, "usage", answer("ok", usage=rate(100, 330) + lifetime(3)))
        reuse = self.calls["replace"].request | {"limit": 5}
        self.add("reuse", 13, "put", answer("mismatch"), **reuse)

        committed = {"committed": tokens(100), "shortfall": tokens(300), "expires_at": at(61)}
        record = found("allowed", 50, 1, hold="committed", **committed)
        self.add("lookup h", 80, "lookup", record, key="h")
        rows = rate(100, 330, final=True) + bill(427, deleted=True) + lifetime(3)
        self.add("total", 81, "usage", answer("ok", usage=rows), at=at(1), include_deleted="true")
        minute = exported(rate(100, 330, final=True))
        self.add("first window", 82, "export", exported([]), ended_from=at(1), ended_before=at(60))
        self.add("second window", 83, "export", minute, ended_from=at(60), ended_before=at(65))
        self.add("early", 84, "export", answer("failed"), ended_from=at(65), ended_before=at(130))

    def _record(self, key: str, second: float, n: int) -> None:
        """The minute is full by now."""
        done = answer("committed", amounts=tokens(0), shortfall=tokens(n), decided_at=at(second))
        self.add(f"record {key}", second, "record", done, key=key, amounts=tokens(n))
        record = found("allowed", n, second, committed=tokens(0), shortfall=tokens(n))
        self.add(f"lookup {key}", 80, "lookup", record, key=key)
