"""Which node gets the calls."""

import random
from collections.abc import Sequence


class Nodes:
    """Stays with one node until it fails or refuses, then tries the next."""

    def __init__(self, urls: str | Sequence[str]) -> None:
        given = [urls] if isinstance(urls, str) else urls
        self.urls = list(dict.fromkeys(url.rstrip("/") for url in given))
        if not self.urls or not all(url.startswith(("http://", "https://")) for url in self.urls):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:7400, not {urls!r}")
        self.current = random.choice(self.urls)

    def leave(self, url: str) -> None:
        if url == self.current:
            self.current = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
