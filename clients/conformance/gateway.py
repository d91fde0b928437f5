"""The example gateway as a process, in front of a model that misbehaves."""

import hashlib
import json
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
from cluster import Cluster, eventually
from conftest import INSTALLED


def check_record_key_is_safe(chat: str, cluster: Cluster, workspace: str) -> None:
    """For both examples: a stream whose hold is released is recorded, whatever keys came before."""
    query = {"workspace": workspace, "prompt": "word", "max_tokens": "40"}
    for key in (b"job", b"chat:job"):
        headers = {"Idempotency-Key": f"record:{hashlib.sha256(key).hexdigest()}"}
        httpx.get(chat, params=query, headers=headers, timeout=60).raise_for_status()
    query["prompt"] = "word " * 40
    headers = {"Idempotency-Key": "job"}
    with httpx.stream("GET", chat, params=query, headers=headers, timeout=60) as reply:
        cluster.post("/v1/release", workspace=workspace, key="chat:job")
        assert len(reply.read().split()) == 40
    eventually(lambda: cluster.figures(workspace) == (42, 0))


def check_voided_key_is_no_repeat(chat: str, cluster: Cluster, workspace: str) -> None:
    """For both examples. An outage leaves a first request's key like this."""
    cluster.post("/v1/release", workspace=workspace, key="chat:k")
    query = {"workspace": workspace, "prompt": "word"}
    reply = httpx.get(chat, params=query, headers={"Idempotency-Key": "k"}, timeout=60)
    assert (reply.status_code, "voided" in reply.text) == (503, True)


def check_expired_key_is_no_repeat(chat: str, cluster: Cluster, workspace: str) -> None:
    """For both examples, unless a stream under that key has been billed."""
    call = {"workspace": workspace, "amounts": {"tokens": 10}}
    cluster.post("/v1/reserve", **call, key="chat:k", ttl_ms=1)
    eventually(lambda: cluster.figures(workspace) == (0, 0))

    def ask() -> int:
        query = {"workspace": workspace, "prompt": "word", "max_tokens": "10"}
        return httpx.get(
            chat, params=query, headers={"Idempotency-Key": "k"}, timeout=60
        ).status_code

    assert ask() == 503
    cluster.post("/v1/report", **call, key="chat:k", final=True)
    assert ask() == 409


class _Model(BaseHTTPRequestHandler):
    """Streams the whole prompt, whatever `max_tokens` says. Two words make it fail."""

    protocol_version = "HTTP/1.1"

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def do_POST(self) -> None:
        question = json.loads(self.rfile.read(int(self.headers["content-length"])))
        words = question["prompt"].split()
        self.send_response(500 if "error" in words else 200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for word in words:
            time.sleep(0.02)
            if word == "crash":
                self.close_connection = True
                return
            self.wfile.write(f"{len(word) + 1:x}\r\n{word}\n\r\n".encode())
        self.wfile.write(b"0\r\n\r\n")

    def log_message(self, *_: object) -> None:
        pass


class Gateway:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._model = ThreadingHTTPServer(("127.0.0.1", 0), _Model)
        threading.Thread(target=self._model.serve_forever, daemon=True).start()
        self.output: list[bytes] = []
        self.log = folder / "deliveries.jsonl"
        self._settings = {
            "TALLYHALL_URL": ",".join(node["http"] for node in cluster.nodes),
            "TALLYHALL_TOKEN": cluster.token,
            "NODE_EXTRA_CA_CERTS": str(cluster.ca),
            "PORT": "0",
            "DELIVERY_LOG": str(self.log),
        }
        self.model_url = f"http://127.0.0.1:{self._model.server_port}"

    def start(self, **settings: str) -> None:
        command = ["node", str(INSTALLED / "llm-gateway" / "main.js")]
        environment = os.environ | self._settings | settings
        self._process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        assert self._process.stdout
        lines = self._process.stdout
        while not (line := lines.readline()).startswith(b"ready"):
            assert line, "the gateway did not start"
            self.output.append(line)
        self.url: str = line.split()[1].decode()
        self.chat: str = self.url + "/chat"
        self._reader = threading.Thread(target=self._keep, args=[lines], daemon=True)
        self._reader.start()

    def _keep(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            self.output.append(line)

    def stop(self, signal: int) -> None:
        assert self._process.poll() is None, "the gateway died by itself"
        self._process.send_signal(signal)
        self._reader.join()
        self._process.communicate()

    def close(self) -> None:
        with self._process:
            self._process.kill()
            self._reader.join()
        self._model.shutdown()
        self._model.server_close()

    def delivered(self) -> Counter[tuple[str, str]]:
        """Tokens by workspace and key, by the gateway's own log."""
        tokens: Counter[tuple[str, str]] = Counter()
        for entry in map(json.loads, self.log.read_text().split("\n")[:-1]):
            tokens[entry["workspace"], entry["key"]] += entry.get("tokens", 0)
        return tokens
