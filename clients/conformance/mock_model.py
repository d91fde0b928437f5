"""Serves OpenAI's chat completions. The name of the model says how a reply goes."""

import json
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

# The chunks of text, and the output tokens in the last chunk, if there is one.
REPLIES = {
    "whole": (3, 7), "long": (40, 40), "silent": (3, None),
    "stalls": (3, None), "breaks": (3, None), "endless": (200, None), "counting": (200, None),
}  # fmt: skip


class MockModel(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        # By the first part of the path, which is the caller's to choose.
        self.hung_up: set[str] = set()
        self.may_break: set[str] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: MockModel

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        caller, how = self.path.split("/")[1], body["model"]
        self.close_connection = True
        self.send_response(200)
        # Node.js would take a reply that says this for whole, however it ends.
        if how != "breaks":
            self.send_header("Connection", "close")
        self.send_header("Content-Type", "text/event-stream")
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        with suppress(ConnectionError):
            self._reply(body, how, caller)
        self.server.hung_up.add(caller + how)

    def _reply(self, body: Any, how: str, caller: str) -> None:
        chunks, output = REPLIES[how]
        head = {"id": "c", "object": "chat.completion.chunk", "created": 1, "model": how}
        usage = {
            "prompt_tokens": 12,
            "completion_tokens": output,
            "total_tokens": 12 + (output or 0),
            "prompt_tokens_details": {"cached_tokens": 8},
        }

        def send(**fields: object) -> None:
            self._write(f"data: {json.dumps(head | fields)}\n\n")

        for count in range(1, chunks + 1):
            so_far = {"prompt_tokens": 10, "completion_tokens": count, "total_tokens": 10 + count}
            send(
                choices=[{"index": 0, "delta": {"content": "word"}, "finish_reason": None}],
                **{"usage": so_far} if how == "counting" else {},
            )
        if how == "counting":
            self._write("data: [DONE]\n\n")
            self._write("")
        elif how in ("stalls", "endless"):
            self.rfile.read(1)
        elif how == "breaks":
            while caller not in self.server.may_break:
                threading.Event().wait(0.01)
        else:
            send(choices=[{"index": 0, "delta": {}, "finish_reason": "stop"}])
            if output and body["stream_options"]["include_usage"]:
                send(choices=[], usage=usage)
            self._write("data: [DONE]\n\n")
            self._write("")

    def _write(self, text: str) -> None:
        self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

    def log_message(self, *_: object) -> None:
        pass
