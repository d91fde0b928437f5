import time
from collections.abc import Iterator

import pytest
from script import TIMED_MODULES
from tallyhall import _resending, _scope


@pytest.fixture(autouse=True)
def scopes(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """A crowded machine adds no running report or copy, and no test's resends outlive it."""
    monkeypatch.setattr(_scope, "REPORT_SECONDS", 600)
    monkeypatch.setattr(_resending, "COPY_SECONDS", 600)
    yield
    for module in TIMED_MODULES:
        vars(module)["time"] = time
    for scope in _scope.unsettled.copy():
        scope.give_up("the test has ended")
