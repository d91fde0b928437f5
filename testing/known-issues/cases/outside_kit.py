"""A secured node's health and metrics, and one long-lived gRPC connection to it."""

import contextlib
import socket
import ssl
import struct
import threading
import time

from connectors_kit import GRPC, exchange, rate_limit_request


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def is_ready(api, node):
    with contextlib.closing(api.link(node, 2)) as link:
        return exchange(link, "GET", "/health/ready")[0] == 200


def metric(api, name, node=0):
    with contextlib.closing(api.link(node)) as link:
        text = exchange(link, "GET", "/metrics", {"Authorization": f"Bearer {api.admin}"})[
            2
        ].decode()
    return sum(
        float(line.split()[-1])
        for line in text.splitlines()
        if line.startswith("tallyhall_" + name)
    )


class Grpc:
    """One HTTP/2 connection to the rate-limit service. It keeps each call's body, and no headers."""

    def __init__(self, api, token, node=0):
        tls = ssl.create_default_context(cafile=api.ca)
        tls.set_alpn_protocols(["h2"])
        self.link = tls.wrap_socket(
            socket.create_connection(("127.0.0.1", GRPC + node), 10), server_hostname="127.0.0.1"
        )
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        headers = {":method": "POST", ":scheme": "https", ":authority": "tallyhall"}
        headers[":path"] = "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"
        headers |= {"content-type": "application/grpc", "te": "trailers"}
        headers |= {"authorization": f"Bearer {token}"} if token else {}
        self.head = b"".join(
            b"\0" + bytes([len(k)]) + k.encode() + bytes([len(v)]) + v.encode()
            for k, v in headers.items()
        )
        self.stream, self.window, self.unread, self.open, self.bodies, self.closed = (
            -1,
            65535,
            b"",
            set(),
            {},
            False,
        )
        self.link.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self.frame(4, 0, 0)
            + self.frame(8, 0, 0, struct.pack("!I", 2**30))
        )

    @staticmethod
    def frame(kind, flags, stream, data=b""):
        return len(data).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + data

    def begin(self, *descriptors):
        """Starts a call. Without descriptors it sends only the headers."""
        self.stream += 2
        self.open.add(self.stream)
        data = self.frame(1, 4, self.stream, self.head)
        if descriptors:
            message = rate_limit_request(*descriptors)
            while self.window < len(message) + 5 and not self.closed:
                self.read(1)
            self.window -= len(message) + 5
            data += self.frame(0, 1, self.stream, struct.pack("!BI", 0, len(message)) + message)
        self.link.sendall(data)
        return self.stream

    def read(self, seconds):
        self.link.settimeout(seconds)
        try:
            data = self.link.recv(65536)
        except TimeoutError:
            return
        except OSError:
            data = b""
        finally:
            self.link.settimeout(10)
        self.closed = not data
        self.unread += data
        while len(self.unread) >= 9 + (size := int.from_bytes(self.unread[:3], "big")):
            kind, flags, stream = struct.unpack("!BBI", self.unread[3:9])
            data, self.unread = self.unread[9 : 9 + size], self.unread[9 + size :]
            if kind == 0:
                self.bodies[stream] = self.bodies.get(stream, b"") + data
            if kind == 3 or (kind in (0, 1) and flags & 1):
                self.open.discard(stream)
            elif kind in (4, 6) and not flags & 1:
                self.link.sendall(self.frame(kind, 1, 0, data if kind == 6 else b""))
            elif kind == 8 and stream == 0:
                self.window += int.from_bytes(data, "big")

    def finish(self, seconds=10):
        deadline = time.time() + seconds
        while self.open and not self.closed and time.time() < deadline:
            self.read(0.2)
