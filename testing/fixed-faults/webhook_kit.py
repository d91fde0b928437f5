"""A receiver of alerts, on the last of a case's ports."""

import http.server
import json
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from harness import PORT

HOOK_PORT = PORT + 11


class Post(NamedTuple):
    at: float
    id: str
    alert: dict[str, Any]
    code: int


def receive(answer: Callable[[], tuple[int, dict[str, str]]] = lambda: (204, {})) -> list[Post]:
    """Returns the list that posts are added to. `answer` gives a status and its headers."""
    posts: list[Post] = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            code, headers = answer()
            posts.append(Post(time.time(), self.headers["webhook-id"], alert, code))
            self.send_response(code)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()

        def log_message(self, *_: Any) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", HOOK_PORT), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return posts
