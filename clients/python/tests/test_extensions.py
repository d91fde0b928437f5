"""The order of a scope's looks and its extensions' answers, stepped by hand."""

from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest
from tallyhall import Answer, _scope
from tallyhall._call import Call
from tallyhall._resending import Resender


def test_an_extension_that_fails_just_after_a_look_is_repeated_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    started: list[Any] = []
    runner = SimpleNamespace(start=lambda steps, _: started.append(steps))
    monkeypatch.setattr(_scope, "background", lambda: runner)
    body = {"workspace": "w", "key": "k", "amounts": {"tokens": 1}, "ttl_ms": 2_000}
    reserve = Call("reserve", "POST", (), body)
    looks = _scope.Scope(Resender(60), Mock(), reserve)._keep(0)
    unknown = Answer("unknown", "k", retry_after_ms=60_000)
    next(looks)
    next(looks)
    next(started[0])
    next(looks)

    (extension,) = started
    assert extension.send(unknown).call.op == "extend"
    with pytest.raises(StopIteration):
        extension.send(unknown)
