"""The gate must bill only as many requests as the application has served.

Traefik runs with both shipped files, and calls the gate through a relay. For one request the relay
passes the call on, and closes the connection in place of the answer. Traefik has no id for a request,
so nobody knows that charge's key. With CONTROL=1 no answer is lost.
"""

import contextlib
import socket
import threading
import time

from connectors_kit import secured
from edge_kit import CONTROL, application, background, bill_securely, traefik, visit
from harness import PORT, SCRATCH, eventually, require, verdict

LOG, RELAY, loses_an_answer = SCRATCH / "tallyhall.log", PORT + 14, threading.Event()


def carry(source, target, is_answer):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_answer and loses_an_answer.is_set():
                loses_an_answer.clear()
                break
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        background(carry, near, far, False)
        background(carry, far, near, True)


cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 1000)
token, served = api.token("proxy", "decide", "billing"), application()
background(relay, socket.create_server(("127.0.0.1", RELAY)))
traefik(api, token, LOG, gate=RELAY)
require(eventually(lambda: visit() == 200, 20), "no request was served")
time.sleep(1)
if not CONTROL:
    loses_an_answer.set()
print("the user gets", visit())
time.sleep(4)
bill_securely(api, token, LOG)
row = api.usage("acme")["requests"]
billed = row["used"] - row["refunded"]
verdict(f"{billed} requests are billed, and {len(served)} were served", billed != len(served))
