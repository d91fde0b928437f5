"""A webhook on loopback, which keeps what it is sent."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import Cluster, eventually


@contextmanager
def webhook(cluster: Cluster, url: str) -> Iterator[str]:
    """Sends the cluster's alerts there meanwhile, and gives their secret."""
    try:
        yield cluster.ask("PUT", "/v1/admin/webhook", {"url": url})["secret"]
    finally:
        cluster.ask("DELETE", "/v1/admin/webhook")


@dataclass
class Post:
    headers: dict[str, str]
    body: str


class Receiver(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/alerts"
        self.status = 204
        self.posts: list[Post] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_for(self, workspace: str, count: int) -> list[Post]:
        """Until so many alerts of that workspace have come. Repeats are left out."""

        def distinct() -> list[Post]:
            own = [it for it in self.posts if json.loads(it.body)["data"]["workspace"] == workspace]
            return list({post.headers["webhook-id"]: post for post in own}.values())

        eventually(lambda: len(distinct()) >= count)
        return distinct()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class _Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        status = self.server.status
        body = self.rfile.read(int(self.headers["content-length"]))
        if len(body) == int(self.headers["content-length"]):
            self.server.posts.append(Post(dict(self.headers), body.decode()))
        self.send_response(status)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass
