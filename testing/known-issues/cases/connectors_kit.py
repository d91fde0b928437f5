"""A cluster with TLS, tokens and gRPC ports; the shipped proxies; a webhook receiver.

Ports: HTTP from PORT, gRPC from PORT + 9, then the proxy, the application and the receiver.
"""

import base64
import hashlib
import http.client
import http.server
import json
import os
import ssl
import subprocess
import threading
import time
from pathlib import Path

from harness import PORT, SCRATCH, Cluster, eventually, program, require, spawn, tallyhall

CONTROL = os.environ.get("CONTROL") == "1"
GRPC, PROXY, APP, HOOK = PORT + 9, PORT + 12, PORT + 14, PORT + 15


def exchange(link, method, path, headers=(), body=None):
    """The code, headers and body of one call. The code is 0 if no answer came."""
    try:
        link.putrequest(method, path)
        for name, value in headers.items() if isinstance(headers, dict) else headers:
            link.putheader(name, value)
        if body is not None:
            link.putheader("Content-Length", str(len(body)))
        link.endheaders(body)
        response = link.getresponse()
        return response.status, response.headers, response.read()
    except (OSError, http.client.HTTPException) as error:
        link.close()
        return 0, {}, json.dumps({"status": "lost", "message": repr(error)}).encode()


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, data):
    data = data.encode() if isinstance(data, str) else data
    return varint(number << 3 | 2) + varint(len(data)) + data


def rate_limit_request(*descriptors):
    """Envoy's RateLimitRequest. A descriptor is a dict of entries, with `hits` for hits_addend."""
    message = field(1, "tallyhall")
    for entries in descriptors:
        one = b"".join(
            field(1, field(1, k) + field(2, v)) for k, v in entries.items() if k != "hits"
        )
        if "hits" in entries:
            one += field(3, b"\x08" + varint(entries["hits"]))
        message += field(2, one)
    return message


class Api:
    def __init__(self, secrets):
        self.ca = Path(secrets) / "ca.pem"
        self.admin = (Path(secrets) / "admin.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=self.ca)

    def link(self, node=0, timeout=15):
        return http.client.HTTPSConnection(
            "127.0.0.1", PORT + node, context=self.tls, timeout=timeout
        )

    def call(self, method, path, body=None, token=None, node=0, tries=40):
        headers = {"Authorization": f"Bearer {token or self.admin}"}
        text = None if body is None else json.dumps(body).encode()
        link = self.link(node)
        for _ in range(tries):
            code, _, raw = exchange(link, method, path, headers, text)
            answer = json.loads(raw)
            if code == 428:
                headers["Tallyhall-Ticket"] = answer["ticket"]
            elif 0 < code < 500:
                break
            time.sleep(0.05)
        link.close()
        return answer

    def must(self, method, path, body=None):
        answer = self.call(method, path, body)
        require(answer["status"] == "ok", f"{method} {path}: {answer}")
        return answer

    def limit(self, workspace, name, size, period="month", **more):
        return self.must(
            "PUT",
            f"/v1/workspaces/{workspace}/limits/{name}",
            {"limit": size, "period": period, **more},
        )

    def usage(self, of):
        return {row["name"]: row for row in self.must("GET", f"/v1/workspaces/{of}/usage")["usage"]}

    def token(self, name, *scopes, **more):
        return self.must("POST", "/v1/admin/tokens", {"name": name, "scopes": scopes, **more})[
            "token"
        ]

    def envoy(self, token, *descriptors, node=0):
        """One ShouldRateLimit: OK, OVER_LIMIT, or the gRPC error."""
        message = rate_limit_request(*descriptors)
        url = f"https://127.0.0.1:{GRPC + node}/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"
        command = [
            program("curl", "curl"),
            "-s",
            "--http2",
            "-m",
            "10",
            "--noproxy",
            "*",
            "--cacert",
            self.ca,
        ]
        for header in (
            "content-type: application/grpc",
            "te: trailers",
            f"authorization: Bearer {token}",
        ):
            command += ["-H", header]
        command += ["-D", "/dev/stderr", "--data-binary", "@-", url]
        done = subprocess.run(
            command, input=b"\0" + len(message).to_bytes(4, "big") + message, capture_output=True
        )
        lines = dict(
            line.split(": ", 1) for line in done.stderr.decode().splitlines() if ": " in line
        )
        if done.stdout[5:6] == b"\x08":
            return {1: "OK", 2: "OVER_LIMIT"}[done.stdout[6]]
        return f"error {lines.get('grpc-status')} ({lines.get('tallyhall-status')}): {lines.get('grpc-message')}"


def secured(heap="500m", *flags):
    made = tallyhall("credentials", SCRATCH / "secrets", "--hosts", "127.0.0.1")
    require(made.returncode == 0, f"no credentials: {made.stderr}")
    cluster = Cluster(
        heap, "--testing", f"--credentials={SCRATCH}/secrets/node", f"--grpc-port={GRPC}", *flags
    )
    return cluster, Api(SCRATCH / "secrets")


def serve(port, handle):
    """handle(headers, body) gives the code of the answer."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            code = handle(self.headers, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(code)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_POST = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_):
            pass

    threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def edited(name, api, token, workspace, users):
    """A shipped file, with the edits that its first lines ask for."""
    digest = base64.b64encode(hashlib.sha1(b"pw").digest()).decode()
    (SCRATCH / "users").write_text("".join(f"{user}:{{SHA}}{digest}\n" for user in users))
    text = Path("deploy/gateways", name).read_text()
    edits = {f"10.0.0.{i + 1}:7400": f"127.0.0.1:{PORT + i}" for i in range(3)} | {
        "tallyhall.internal:7400": f"127.0.0.1:{PORT}",
        "0.0.0.0:8080": f"127.0.0.1:{PROXY}",
        "10.0.1.1:8000": f"127.0.0.1:{APP}",
        "/etc/tallyhall/users": str(SCRATCH / "users"),
        "/etc/tallyhall/ca.pem": str(api.ca),
        " acme": f" {workspace}",
        "YOUR_DECIDE_TOKEN": token,
    }
    for old, new in edits.items():
        text = text.replace(old, new)
    return text


def visit(user="ann", headers=(), port=PROXY, timeout=15):
    sign_in = ("Authorization", "Basic " + base64.b64encode(f"{user}:pw".encode()).decode())
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        return exchange(link, "GET", "/", [sign_in, *headers])
    finally:
        link.close()


def nginx(api, token, workspace="acme", users=("ann", "bob"), change=lambda text: text):
    folders = "".join(
        f"{kind}_temp_path {SCRATCH}/{kind};"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (SCRATCH / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {SCRATCH}/nginx.pid; events {{ worker_connections 4096; }}"
        f"http {{ access_log off; {folders}\n{change(edited('nginx.conf', api, token, workspace, users))} }}"
    )
    process = spawn(
        [program("nginx", "nginx"), "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"]
    )
    require(eventually(lambda: visit("nobody")[0] == 401, 10), "nginx did not start")
    return process
