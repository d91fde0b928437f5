"""Waiting between threads that a signal cannot break."""

from tallyhall._threads import Inbox


class Flag:
    """A `threading.Event` for one waiter."""

    def __init__(self) -> None:
        self._wakeups: Inbox[None] = Inbox()

    def set(self) -> None:
        self._wakeups.put(None)

    def clear(self) -> None:
        self._wakeups.items.clear()

    def wait(self, seconds: float) -> None:
        self._wakeups.wait(seconds)
