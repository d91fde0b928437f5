"""Serves OpenAI's chat completions. The name of the model says how a reply goes."""

import json
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

WORD = {"content": " yes"}
CACHED = {"prompt_tokens_details": {"cached_tokens": 8}}


def says(delta: object, finish: str | None = None, **more: object) -> dict[str, object]:
    return {"choices": [{"index": 0, "delta": delta, "finish_reason": finish}], **more}


def usage(prompt: int, output: int, **more: object) -> dict[str, object]:
    counts = {"prompt_tokens": prompt, "completion_tokens": output, "total_tokens": prompt + output}
    return counts | more


def ending(output: int, **more: object) -> list[object]:
    return [STOP, {"choices": [], "usage": usage(12, output, **CACHED | more)}]


def calls_tool(arguments: str, **first: object) -> dict[str, object]:
    function = {"arguments": arguments} | ({"name": "read"} if first else {})
    return says({"tool_calls": [{"index": 0, "function": function, **first}]})


STOP = says({}, "stop")
RESPONSE = {"id": "r", "object": "response", "output": []}
RESPONSE_USAGE = {
    "input_tokens": 12,
    "input_tokens_details": {"cached_tokens": 8},
    "output_tokens": 7,
}
# Each reply's chunks. It `stalls` until a hang-up, and `pauses` or `breaks` until it may go on.
REPLIES: dict[str, list[Any]] = {
    "whole": [says(WORD)] * 3 + ending(7),
    "long": [says(WORD)] * 40 + ending(40),
    "silent": [says(WORD)] * 3 + [STOP],
    "stalls": [says(WORD)] * 3 + ["stalls"],
    "breaks": [says(WORD)] * 3 + ["breaks"],
    "pauses": [says(WORD)] * 3 + ["pauses", *ending(7)],
    "endless": [says(WORD)] * 200 + ["stalls"],
    "counting": [says(WORD, usage=usage(10, n)) for n in range(1, 201)],
    "late_cache": [
        *(says(WORD, usage=usage(12, n)) for n in (1, 2, 3)),
        says({}, "stop", usage=usage(12, 3)),
        ending(3)[1],
    ],
    "zeros": [says(WORD, usage=usage(0, 0))] * 3 + ["stalls"],
    "stuck": [says(WORD, usage=usage(10, 1))] * 3 + ["stalls"],
    "trailing": [says(WORD)] * 3 + ending(7) + [says({})],
    "routed": [says(WORD)] * 3 + [STOP, says({"content": ""}, usage=usage(12, 30, **CACHED))],
    "open_choice": [says(WORD)] * 3 + [STOP, says({"content": ""}, usage=usage(12, 7))],
    "empty_usage": [says(WORD, usage={})] * 3 + [STOP],
    "letters": [says({"content": "w"})] * 40 + ["pauses", *ending(7)],
    "pieces": [says({"content": it}) for it in (" int", "erna", "tion", "als ") * 3]
    + ["pauses", *ending(7)],
    "ahead": [says(WORD, usage=usage(12, 3))] * 3 + ["pauses", *ending(3)],
    "splits": [says(WORD)] * 20 + ["pauses", *ending(7)],
    "mirrored": [says({"reasoning": "hmm,", "reasoning_content": "hmm,"})] * 3 + [STOP],
    "beside": [says(WORD)] * 3
    + ending(3, total_tokens=19, completion_tokens_details={"reasoning_tokens": 4}),
    "tools": [
        calls_tool('{"a"', id="t", type="function"),
        calls_tool(':"bc'),
        calls_tool('de"}'),
        says({}, "tool_calls"),
    ],
    "audio": [says({"audio": {"id": "a", "data": "AAAA" * 9, "transcript": "word"}})] * 3 + [STOP],
    "responses": [
        {"type": "response.created", "response": RESPONSE},
        *[{"type": "response.output_text.delta", "delta": "word"}] * 3,
        {"type": "response.completed", "response": RESPONSE | {"usage": RESPONSE_USAGE}},
    ],
}


class MockModel(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        # By the first part of the path, which is the caller's to choose.
        self.hung_up: set[str] = set()
        self.may_go_on: set[str] = set()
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
            self._reply(how, caller)
        self.server.hung_up.add(caller + how)

    def _reply(self, how: str, caller: str) -> None:
        head = {"id": "c", "object": "chat.completion.chunk", "created": 1, "model": how}
        for chunk in REPLIES[how]:
            if chunk == "stalls":
                self.rfile.read(1)
            while chunk in ("pauses", "breaks") and caller not in self.server.may_go_on:
                threading.Event().wait(0.01)
            if chunk in ("stalls", "breaks"):
                return
            if chunk != "pauses":
                self._write(f"data: {json.dumps(chunk if 'type' in chunk else head | chunk)}\n\n")
        self._write("data: [DONE]\n\n")
        self._write("")

    def _write(self, text: str) -> None:
        self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

    def log_message(self, *_: object) -> None:
        pass
