"""Sends HTTP requests, and writes each one down with whatever came back."""

import http.client
import json
import random
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import quote, urlencode

from ..history import Attempt, Fault, Json, line

_LIMIT = "/v1/workspaces/{workspace}/limits/{name}"
_SUBJECT = "/v1/workspaces/{workspace}/subjects/{subject}"
_MEMBER = _SUBJECT + "/members/{member}"
_ROUTES = {
    "put": ("PUT", _LIMIT),
    "get": ("GET", _LIMIT),
    "delete": ("DELETE", _LIMIT),
    "grant": ("POST", _LIMIT + "/grants"),
    "usage": ("GET", "/v1/workspaces/{workspace}/usage"),
    "holds": ("GET", "/v1/workspaces/{workspace}/holds"),
    "grants": ("GET", _LIMIT + "/grants"),
    "take_back": ("DELETE", _LIMIT + "/grants/{key}"),
    "subject/usage": ("GET", _SUBJECT + "/usage"),
    "subject/put": ("PUT", _SUBJECT + "/limits/{name}"),
    "subject/delete": ("DELETE", _SUBJECT + "/limits/{name}"),
    "members": ("GET", _SUBJECT + "/members"),
    "overrides": ("POST", "/v1/workspaces/{workspace}/overrides"),
    "member/usage": ("GET", _MEMBER + "/usage"),
    "member/put": ("PUT", _MEMBER + "/limits/{name}"),
    "member/delete": ("DELETE", _MEMBER + "/limits/{name}"),
    "workspace/put": ("PUT", "/v1/workspaces/{workspace}"),
    "plan/put": ("PUT", "/v1/plans/{name}"),
    "plan/get": ("GET", "/v1/plans/{name}"),
    "plan/apply": ("POST", "/v1/plans/{name}/apply"),
    "usage/history": ("GET", "/v1/workspaces/{workspace}/usage/history"),
    "gate": ("GET", "/v1/gate"),
    "feed": ("GET", "/v1/feed"),
    "admin/webhook": ("PUT", "/v1/admin/webhook"),
    "admin/status": ("GET", "/v1/admin/status"),
    "admin/ranges": ("GET", "/v1/admin/ranges"),
    "metrics": ("GET", "/metrics"),
    "ready": ("GET", "/health/ready"),
}
PATIENCE_SECONDS = 120
_BATCH = 500
_STREAM = "application/x-ndjson"


class Journal:
    """One process's part of the history."""

    def __init__(self, file: Path) -> None:
        self._file = file.open("a")
        self._lock = threading.Lock()

    def write(self, event: Attempt | Fault) -> None:
        with self._lock:
            self._file.write(line(event))

    def lines(self) -> list[str]:
        with self._lock:
            self._file.flush()
            return Path(self._file.name).read_text().splitlines()

    def close(self) -> None:
        self._file.close()


def _encode(op: str, request: Json) -> tuple[str, str, bytes | None, dict[str, str]]:
    method, path = _ROUTES.get(op, ("POST", f"/v1/{op}"))
    fields = dict(request)
    for part in ("workspace", "name", "subject", "member", "key"):
        if f"{{{part}}}" in path:
            path = path.replace(f"{{{part}}}", quote(fields.pop(part), safe=""))
    keyed = op in ("put", "delete", "overrides")
    headers = {"Idempotency-Key": fields.pop("key")} if keyed else {}
    if op == "gate":
        headers = {"Request-Id": fields.pop("key")} if "key" in fields else {}
        query = "?key_header=Request-Id" if headers else ""
        [(fields["meter"], fields["amount"])] = fields.pop("amounts").items()
        headers |= {f"Tallyhall-{name.title()}": str(value) for name, value in fields.items()}
        return method, path + query, None, headers
    if fields.pop("streamed", False):
        headers["Accept"] = _STREAM
    if method in ("GET", "DELETE"):
        return method, f"{path}?{urlencode(fields)}" if fields else path, None, headers
    return method, path, json.dumps(fields).encode(), headers


class Caller:
    """Any thread may use it; each gets connections of its own."""

    def __init__(self, nodes: list[str], journal: Journal, closing: bool = False) -> None:
        self.nodes = nodes
        self._journal = journal
        self._closing = closing
        self._connections: dict[tuple[int, str], http.client.HTTPConnection] = {}

    def send(self, op: str, request: Json, timeout: float = 5, node: str | None = None) -> Attempt:
        node = node or random.choice(self.nodes)
        connection = self._connections.setdefault(
            (threading.get_ident(), node), http.client.HTTPConnection(node, timeout=1)
        )
        attempt = Attempt(op, request, time.time(), 0, {"status": "unsent"}, node=node)
        attempt.closing = self._closing
        try:
            if connection.sock is None:
                connection.connect()
            attempt.answer = {"status": "lost"}
            connection.sock.settimeout(timeout)
            connection.request(*_encode(op, request))
            response = connection.getresponse()
            body = response.read()
            attempt.code = response.status
            attempt.retry_after = response.getheader("Retry-After")
            attempt.resent = int(response.getheader("Tallyhall-Resent", "0"), 16)
            if response.getheader("Content-Type", "").startswith(_STREAM):
                attempt.answer, attempt.resent = parse_stream(body)
            else:
                attempt.answer = _parse(body)
        except (OSError, http.client.HTTPException):
            connection.close()
        attempt.ended = time.time()
        self._journal.write(attempt)
        return attempt

    def insist(self, op: str, request: Json, first_timeout: float = 3) -> Attempt:
        """Resends until there is an answer, or until patience ends."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        attempt = self.send(op, request, first_timeout)
        while not attempt.answered and time.monotonic() < deadline:
            time.sleep(0.05)
            attempt = self.send(op, request, 3)
        return attempt

    def insist_on_each(self, calls: list[Json]) -> list[Json]:
        """Sends them in batches. Returns the answers that came in time, in any order."""
        answered = []
        deadline = time.monotonic() + PATIENCE_SECONDS
        while calls and time.monotonic() < deadline:
            batch, calls = calls[:_BATCH], calls[_BATCH:]
            answers = self.insist("batch", {"requests": batch}).answer.get("answers", [])
            for call, answer in zip(batch, answers, strict=False):
                if answer["status"] in ("moving", "busy", "unknown"):
                    calls.append(call)
                else:
                    answered.append(answer)
        return answered

    def export(self, launcher: Path, first: str, last: str) -> None:
        """Runs the command line's export of the periods that ended between two instants."""
        urls = ",".join(f"http://{node}" for node in self.nodes)
        sent = time.time()
        options = ["--json", f"--url={urls}", "--ended-between", first, last]
        run = subprocess.run([launcher, "export", *options], capture_output=True, check=False)
        answer = {"status": "failed", "message": run.stderr.decode()}
        if run.returncode == 0:
            answer = {"status": "ok"} | _parse(run.stdout)
        window = {"ended_from": first, "ended_before": last}
        self._journal.write(
            Attempt("export", window, sent, time.time(), answer, closing=self._closing)
        )


def parse_stream(body: bytes) -> tuple[Json, int]:
    """A streamed batch as a plain one, and its header. Wrong indexes lose every answer."""
    lines = sorted(map(_parse, body.splitlines()), key=lambda it: it.get("index", -1))
    if [it.pop("index", None) for it in lines] != list(range(len(lines))):
        return {"status": "ok", "answers": [], "body": body.decode(errors="replace")}, 0
    resent = sum(it.pop("resent", False) << index for index, it in enumerate(lines))
    return {"status": "ok", "answers": lines}, resent


def _parse(body: bytes) -> Json:
    try:
        return dict(json.loads(body))
    except (ValueError, TypeError):
        return {"status": "not JSON", "body": body.decode(errors="replace")}
