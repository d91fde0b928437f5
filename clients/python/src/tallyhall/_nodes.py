"""Which node gets the calls."""

import base64
import math
import random
import re
import time
from collections.abc import Sequence
from urllib.parse import unquote_to_bytes

from tallyhall._answers import UNDECIDED, Status

_URL = re.compile(r"(https?://)(?:([^/?#]*)@)?([^@]+)")
# How long a node is avoided that gave no response, or asked to be left.
_SILENT_SECONDS = 30.0
# A node that has decided a call this lately is working, whatever else it refuses.
_WORKING_SECONDS = 1.0
# No shorter wait shows that a node is silent, however short a caller's timeout.
LEAST_SILENCE_SECONDS = 0.5
# How many refusals in a row a node's earlier decisions can make up for.
_MOST_CREDIT = 100
# Requests that were sent before a node fell silent may still wait there for this long.
_LINGERING_SECONDS = 3.0


class Nodes:
    """Stays with one node until it fails, refuses or asks to be left, then tries the next.

    It goes back to its `own` once that is ready, or restarts would leave all clients on one node.
    `urls` are without any user and password, so that no message or log can show them.
    """

    def __init__(self, urls: str | Sequence[str]) -> None:
        given = [urls] if isinstance(urls, str) else urls
        parts = [match for url in given if (match := _URL.fullmatch(url.rstrip("/")))]
        if not parts or len(parts) < len(given):
            shown = [re.sub(".*@", "...@", url) for url in given]
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:7400, not {shown}")
        self.headers = {match[1] + match[3]: _login_headers(match[2]) for match in parts}
        # In an order of its own, or all the clients that leave a node would go to the same one.
        self.urls = random.sample(list(self.headers), len(self.headers))
        self.epoch = 0
        self.current = self.own = self.urls[0]
        self._probe_at = math.inf
        # Moving opens connections, so one slow leader's refusals must not move every client.
        self._credit = dict.fromkeys(self.urls, 0)
        self._silent_at = dict.fromkeys(self.urls, -math.inf)
        self._asked_at = dict.fromkeys(self.urls, -math.inf)
        self._decided_at = dict.fromkeys(self.urls, -math.inf)

    def headers_for(self, url: str) -> dict[str, str]:
        """With the highest epoch seen, a node that a restore left behind refuses the request."""
        return self.headers[url] | ({"Tallyhall-Epoch": str(self.epoch)} if self.epoch else {})

    def saw_epoch(self, text: str) -> None:
        if re.fullmatch("[0-9]{1,18}", text):
            self.epoch = max(self.epoch, int(text))

    def answered(self, url: str, status: Status) -> None:
        now = time.monotonic()
        self._silent_at[url] = -math.inf
        if status not in UNDECIDED:
            self._decided_at[url] = now
            self._credit[url] = min(self._credit[url] + 1, _MOST_CREDIT)
        elif now - self._decided_at[url] > _WORKING_SECONDS:
            self._leave(url, even_for_silent=True)
        elif status != "moving":
            self._credit[url] = max(self._credit[url] - 1, 0)
            if not self._credit[url]:
                self._leave(url, even_for_silent=False)

    def fell_silent(self, url: str, asked_at: float) -> bool:
        """False if it went on deciding other calls through that wait: only a workspace is slow."""
        now = time.monotonic()
        if now - self._decided_at[url] < max((now - asked_at) / 2, LEAST_SILENCE_SECONDS):
            return False
        self._silent_at[url] = now
        self._leave(url, even_for_silent=True)
        return True

    def asked_to_leave(self, url: str) -> None:
        """The client does not come back by itself, since that node stays ready meanwhile."""
        self._asked_at[url] = time.monotonic()
        self._leave(url, even_for_silent=False)
        if url == self.own:
            self.own = self.current

    def begins_probe(self, now: float) -> bool:
        if self.current == self.own or now < self._probe_at:
            return False
        self._probe_at = now + _SILENT_SECONDS
        return True

    def spare(self, now: float) -> str:
        """The node for the copy of a call whose answer is overdue."""
        best = self._next_best(now)
        return self.current if now - self._silent_at[best] < _LINGERING_SECONDS else best

    def _leave(self, url: str, *, even_for_silent: bool) -> None:
        now = time.monotonic()
        best = self._next_best(now)
        may_go = (
            even_for_silent
            or now - max(self._silent_at[best], self._asked_at[best]) >= _SILENT_SECONDS
        )
        if url == self.current != best and may_go:
            self.current, self._probe_at = best, now + _SILENT_SECONDS

    def _next_best(self, now: float) -> str:
        at, forgiven = self.urls.index(self.current), now - _SILENT_SECONDS
        others = self.urls[at + 1 :] + self.urls[:at] or self.urls
        return min(
            others,
            key=lambda url: (
                max(self._silent_at[url], forgiven),
                max(self._asked_at[url], forgiven),
            ),
        )


def _login_headers(login: str | None) -> dict[str, str]:
    if not login:
        return {}
    pair = unquote_to_bytes(login if ":" in login else f"{login}:")
    return {"Authorization": f"Basic {base64.b64encode(pair).decode()}"}
