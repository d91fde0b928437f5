"""A request that reached the application stays billed, whatever its answer (GW7, docs/gateways.md).

Traefik runs with both shipped files. The application does its work, and answers 429 with a body that
comes in two parts, as one does that passes on a model's refusal. Each user hangs up after the first
part. `bill-log` then reads Traefik's log. With CONTROL=1 the users read the whole body.
"""

import base64
import socket
import time

from connectors_kit import secured
from edge_kit import APP, CONTROL, PROXY, background, bill_securely, traefik
from harness import SCRATCH, eventually, require, verdict

LOG, REQUESTS, served = SCRATCH / "tallyhall.log", 10, []


def answer(link):
    with link:
        if link.recv(65536).startswith(b"GET /health"):
            link.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
            return
        served.append(1)
        link.sendall(b"HTTP/1.1 429 Slow down\r\nConnection: close\r\n\r\nfirst")
        time.sleep(0.5)
        link.sendall(b"second")


def accept(server):
    while True:
        background(answer, server.accept()[0])


cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 1000)
token = api.token("proxy", "decide", "billing")
background(accept, socket.create_server(("127.0.0.1", APP)))
traefik(api, token, LOG)
for _ in range(REQUESTS):
    with socket.create_connection(("127.0.0.1", PROXY), 10) as user:
        sign_in = base64.b64encode(b"ann:pw").decode()
        user.sendall(
            f"GET / HTTP/1.1\r\nHost: x\r\nAuthorization: Basic {sign_in}\r\n\r\n".encode()
        )
        got = b""
        while (b"0\r\n\r\n" if CONTROL else b"first") not in got.partition(b"\r\n\r\n")[2]:
            got += user.recv(65536) or require(False, f"the answer was {got}")
require(eventually(lambda: LOG.read_text().count("\n") == REQUESTS, 10), "lines are missing")
print(LOG.read_text().splitlines()[0])
bill_securely(api, token, LOG)
row = api.usage("acme")["requests"]
require(
    row["used"] == len(served) == REQUESTS, f"{len(served)} were served, and the usage is {row}"
)
verdict(
    f"{row['refunded']} of {REQUESTS} requests that the application read are refunded",
    row["refunded"],
)
