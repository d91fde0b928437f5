"""What an impatient client does when a node says that it is full."""

import json
from concurrent.futures import Future

import pytest
from tallyhall._answers import Answer
from tallyhall._batching.batch import Batch
from tallyhall._batching.batcher import Batcher
from tallyhall._batching.entry import Attempt
from tallyhall._call import Call
from tallyhall._nodes import Nodes
from tallyhall._resending import Resender

FULL = {"tallyhall-full": "2"}


class Rig:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, timeout: float = 0.1) -> None:
        self.now, self.timeout = 100.0, timeout
        monkeypatch.setattr("time.monotonic", lambda: self.now)
        self.nodes = Nodes(["http://a", "http://b"])
        self.batcher = Batcher(self.nodes, timeout)

    def charge(self, workspace: str, *keys: str, op: str = "charge") -> list[Future[Answer]]:
        answers = []
        for key in keys:
            call = Call(op, "POST", (), {"workspace": workspace, "key": key})
            deadline = self.now + self.timeout
            attempt = Attempt(call, json.dumps(call.body), {}, deadline - 0.01, deadline, False)
            attempt.waiter = answer = Future[Answer]()
            answers.append(answer)
            self.batcher.add(attempt)
        return answers

    def sent(self) -> Batch:
        batch = self.batcher.take()
        assert batch
        return batch

    def refuse(self, batch: Batch, headers: dict[str, str]) -> None:
        batch.begin(503, headers)
        batch.unread += b'{"status": "busy", "message": "busy", "retry_after_ms": 200}'
        self.batcher.ended(batch, None)

    def hear_full(self) -> None:
        [answer] = self.charge("hot", "first")
        self.refuse(self.sent(), FULL)
        assert answer.result(0).status == "busy"


def test_a_refused_workspace_pauses_and_then_sends_its_newest_calls_one_batch_at_a_time(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    rig = Rig(monkeypatch)
    rig.hear_full()
    [paused] = rig.charge("hot", "paused")
    assert rig.batcher.take() is None

    rig.now += 0.21
    rig.charge("hot", "a", "b", "c")
    batch = rig.sent()
    assert paused.result(0).status == "busy"
    assert [entry.call.key for entry in batch.entries] == ["c", "b"]
    assert (batch.headers["Tallyhall-Timeout"], batch.headers["Tallyhall-Paced"]) == ("100", "true")
    assert batch.node == rig.nodes.own
    rig.now += 0.02
    assert rig.batcher.take() is None


def test_another_workspace_does_not_pause(monkeypatch: pytest.MonkeyPatch) -> None:
    rig = Rig(monkeypatch)
    rig.hear_full()
    rig.charge("hot", "paused")
    rig.charge("quiet", "a", "b", "c")
    batch = rig.sent()
    assert [entry.call.key for entry in batch.entries] == ["a", "b", "c"]
    assert "Tallyhall-Paced" not in batch.headers


@pytest.mark.parametrize("op", ["report", "extend", "release", "commit"])
def test_nor_does_a_call_about_a_hold(monkeypatch: pytest.MonkeyPatch, op: str) -> None:
    rig = Rig(monkeypatch)
    rig.hear_full()
    rig.charge("hot", "held", op=op)
    assert "Tallyhall-Paced" not in rig.sent().headers


def test_the_pace_ends_once_a_node_does_not_say_so(monkeypatch: pytest.MonkeyPatch) -> None:
    rig = Rig(monkeypatch)
    rig.hear_full()
    rig.now += 0.21
    rig.charge("hot", "a")
    rig.refuse(rig.sent(), {})
    rig.charge("hot", "b", "c", "d")
    assert len(rig.sent().entries) == 3


def test_a_patient_client_keeps_no_pace(monkeypatch: pytest.MonkeyPatch) -> None:
    rig = Rig(monkeypatch, timeout=10)
    rig.hear_full()
    rig.charge("hot", "a", "b", "c")
    batch = rig.sent()
    assert (len(batch.entries), batch.headers["Tallyhall-Timeout"]) == (3, "10000")


def test_a_refusal_does_not_speak_for_a_copy_that_another_node_has() -> None:
    call = Call("report", "POST", (), {"workspace": "w", "key": "k"})
    steps = Resender(0.1).steps(call, is_wanted=lambda: True)
    attempt = next(steps)
    assert isinstance(attempt, Attempt)
    attempt.copy()
    with pytest.raises(StopIteration) as ended:
        steps.send(Answer("busy", "k", "busy", retry_after_ms=200))
    assert ended.value.value.status == "unknown"
