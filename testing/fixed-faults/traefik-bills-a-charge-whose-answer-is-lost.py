"""The gate must bill only as many requests as the application has served.

Traefik runs with both shipped files, and calls the gate through a relay. The relay passes calls on, and
closes the connection in place of some answers: each of a request's first four in turn, alone and
with those that follow. With CONTROL=1 no answer is lost.
"""

import contextlib
import socket
import time

from connectors_kit import secured
from edge_kit import CONTROL, application, background, bill_securely, traefik, visit
from harness import PORT, SCRATCH, eventually, require, verdict

LOG, RELAY = SCRATCH / "tallyhall.log", PORT + 14
# For each of the next writes of the node, whether it is lost.
losses = []


def carry(source, target, is_answer):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_answer and losses and losses.pop(0):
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
for lost in ([True], [True] * 2, [True] * 20):
    for passed in range(4):
        losses[:] = [] if CONTROL else [False] * passed + lost
        print("the user gets", visit())
        losses.clear()
        require(eventually(lambda: visit() == 200, 20), "no request was served afterwards")
time.sleep(4)
bill_securely(api, token, LOG)
row = api.usage("acme")["requests"]
billed = row["used"] - row["refunded"]
verdict(f"{billed} requests are billed, and {len(served)} were served", billed != len(served))
