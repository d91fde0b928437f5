"""A webhook receiver, which writes each delivery into the history and refuses some."""

import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..history import Attempt
from ..record.caller import Journal


class Receiver(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, port: int, journal: Journal) -> None:
        super().__init__(("127.0.0.1", port), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.journal = journal
        self.refused_share = 0.25
        self.deliveries: list[Attempt] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        if len(body) < length:
            return  # The sender was killed.
        request = {it: self.headers[f"webhook-{it}"] for it in ("id", "timestamp", "signature")}
        refused, now = random.random() < self.server.refused_share, time.time()
        answer = {"status": "busy" if refused else "ok"}
        delivery = Attempt("alert", request | {"body": body.decode()}, now, now, answer)
        self.server.journal.write(delivery)
        self.server.deliveries.append(delivery)
        self.send_response_only(503 if refused else 204)
        self.send_header("Content-Length", "0")
        self.send_header("Connection", "close")
        self.end_headers()
