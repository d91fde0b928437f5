"""A short history that keeps every promise. Each event has a name, by which a test doctors it."""

from typing import Any

from history_check.history import Attempt, Fault, History, Json, instant

START = 1_800_000_000
CODES = {"denied": 429, "busy": 503, "mismatch": 422, "conflict": 409}
CODES |= dict.fromkeys(("voided", "expired", "too_old"), 410)
CODES |= dict.fromkeys(("no_limit", "not_found"), 404)


def at(second: float) -> str:
    return instant(START + second)


def tokens(amount: int) -> Json:
    return {"tokens": amount}


def usage(limit: int, used: int, held: int = 0, **more: Any) -> list[Json]:
    remaining = max(0, limit - used - held - more.get("overage", 0))
    figures = {"limit": limit, "used": used, "held": held, "remaining": remaining}
    period = {"period_start": at(0), "period_end": at(60), "final": False}
    return [{"name": "tokens", "overage": 0} | figures | period | more]


def answer(status: str, **fields: Any) -> Json:
    return {"status": status, "message": ""} | fields


def denied(second: float) -> Json:
    return answer("denied", decided_at=at(second), limit="tokens", resets_at=at(60))


def _limit(size: int, version: int) -> Json:
    return answer("ok", meter="tokens", limit=size, version=version)


def found(decision: str, amount: int, second: float, **more: Any) -> Json:
    return answer("found", decision=decision, amounts=tokens(amount), decided_at=at(second), **more)


def echo(request: Json) -> Json:
    return {field: request[field] for field in ("workspace", "key") if field in request}


class Script:
    def __init__(self) -> None:
        self.calls: dict[str, Attempt] = {}
        self.faults = [
            Fault(name, "", START + second, START + second + 0.5)
            for name, second in (("split", 2), ("old_disk", 30), ("kill_all", 40))
        ]
        self._write()

    def _write(self) -> None:
        self._decide()
        self._change_the_limit()
        self._close()

    def add(self, label: str, second: float, op: str, reply: Json, /, **request: Any) -> None:
        sent = START + second
        self.calls[label] = Attempt(op, {"workspace": "w"} | request, sent, sent + 0.1, {})
        self.calls[label].closing = second >= 80
        self.reply(label, reply)

    def reply(self, label: str, reply: Json) -> None:
        attempt = self.calls[label]
        attempt.answer = echo(attempt.request) | reply if attempt.op != "put" else reply
        attempt.code = CODES.get(reply["status"], 200)
        attempt.retry_after = "1"

    def amend(self, label: str, **fields: Any) -> None:
        self.reply(label, self.calls[label].answer | fields)

    def history(self) -> History:
        return History(list(self.calls.values()), self.faults)

    def _put(self, label: str, second: float, size: int, version: int, **more: Any) -> None:
        fields = {"name": "tokens", "key": label, "limit": size, "period": "minute"} | more
        self.add(label, second, "put", _limit(size, version), **fields)

    def _charge(
        self, label: str, second: float, key: str, n: int, reply: Json, **more: Any
    ) -> None:
        self.add(label, second, "charge", reply, key=key, amounts=tokens(n), **more)

    def _reserve(self, key: str, second: float, amount: int, ttl: int) -> None:
        held = answer("allowed", decided_at=at(second), hold="open", expires_at=at(second + ttl))
        fields = {"key": key, "amounts": tokens(amount), "ttl_ms": ttl * 1000}
        self.add(f"reserve {key}", second, "reserve", held, **fields)

    def _decide(self) -> None:
        self._put("create", 0, 100, 1)
        self._charge("charge", 1, "a", 30, answer("allowed", decided_at=at(1)))
        self._charge("resend", 3, "a", 30, answer("allowed", decided_at=at(1), replayed=True))
        self._charge("finish", 4, "b", 1, answer("voided"), finish_only=True)
        self._charge("refused", 5, "c", 0, answer("busy", retry_after_ms=9))
        self._reserve("h", 6, 20, ttl=5)
        self.add(
            "extend", 7, "extend", answer("extended", expires_at=at(17)), key="h", ttl_ms=10_000
        )
        row = {"key": "h", "amounts": tokens(20), "decided_at": at(6), "expires_at": at(17)}
        self.add("list", 7.5, "holds", answer("ok", holds=[row], next_cursor=None))
        committed = answer("committed", amounts=tokens(25), usage=usage(100, 55))
        self.add("commit", 8, "commit", committed, key="h", amounts=tokens(25), include_usage=True)
        self._reserve("x", 9, 45, ttl=1)
        self.add("late commit", 13, "commit", answer("expired", replayed=True), key="x")
        self.add("late release", 13.5, "release", answer("released"), key="x")
        self._charge("denial", 14, "d", 46, denied(14))
        self.add("check", 15, "check", answer("allowed", decided_at=at(15)), amounts=tokens(45))
        self.add("read", 15.5, "usage", answer("ok", usage=usage(100, 55)))

    def _change_the_limit(self) -> None:
        granted = answer("granted", amount=10, period_start=at(0))
        self.add("grant", 16, "grant", granted, name="tokens", key="g", amount=10)
        self.add("after grant", 17, "usage", answer("ok", usage=usage(110, 55, next_limit=100)))
        self._put("cut", 18, 20, 3, if_version=2)
        self.add("after cut", 19, "usage", answer("ok", usage=usage(65, 55, next_limit=20)))
        self._charge("nothing", 19.5, "z", 0, answer("allowed", decided_at=at(19.5)))
        self._put("raise", 20, 200, 4)
        self.add("after raise", 21, "usage", answer("ok", usage=usage(210, 55, next_limit=200)))
        self._charge("other amount", 22, "a", 31, answer("mismatch"))
        self._charge("ancient", 23, "o", 0, answer("too_old"), first_sent_at=at(-9e6))
        good = {"op": "charge", "workspace": "w", "key": "e", "amounts": tokens(5)}
        answers = [
            answer("allowed", decided_at=at(24)) | echo(good),
            answer("invalid") | echo(good),
        ]
        calls = [good, good | {"finishonly": True}]
        self.add("batch", 24, "batch", answer("ok", answers=answers), requests=calls)
        self.add("delete", 25, "delete", _limit(200, 5), name="tokens", key="delete")
        self._charge("while deleted", 26, "f", 0, answer("no_limit"))
        deleted = answer("ok", usage=usage(210, 60, deleted=True))
        self.add("export", 26.5, "usage", deleted, include_deleted="true")
        self._put("put again", 27, 200, 6)
        self.add("get", 28, "get", _limit(200, 6), name="tokens")

    def _close(self) -> None:
        records = dict.fromkeys("cof", answer("not_found")) | {
            "a": found("allowed", 30, 1),
            "b": found("voided", 1, 4),
            "d": found("denied", 46, 14, limit="tokens"),
            "e": found("allowed", 5, 24),
            "h": found("allowed", 20, 6, hold="committed", expires_at=at(17), committed=tokens(25)),
            "z": found("allowed", 0, 19.5),
            "x": found("allowed", 45, 9, hold="expired", expires_at=at(10)),
        }
        for key, record in records.items():
            self.add(f"lookup {key}", 80, "lookup", record, key=key)
        self.add("invoice", 81, "usage", answer("ok", usage=usage(210, 60, final=True)), at=at(1))
