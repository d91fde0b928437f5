"""A cluster with TLS, tokens and gRPC ports.

Ports: HTTP from PORT, and gRPC from PORT + 9.
"""

import http.client
import http.server
import json
import os
import ssl
import subprocess
import time
from pathlib import Path

from harness import PORT, SCRATCH, Cluster, program, require, tallyhall

CONTROL = os.environ.get("CONTROL") == "1"
GRPC = PORT + 9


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
            elif answer.get("message", "").endswith("take a new ticket"):
                del headers["Tallyhall-Ticket"]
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
