"""A late copy of a report must not keep its hold open past the expiry that was answered.

A report's second try is answered, and its first arrives 3 s later. CONTROL=1 numbers the call.
"""

import socket
import time

from fleet import CONTROL
from harness import PORT, Nodes, charge, put, raw_request, require, settle, verdict


def report():
    body = {"workspace": "acme", "key": "job", "amounts": {"t": 1}, "ttl_ms": 4_000}
    number = "Tallyhall-Calls: 8125:7\r\n" if CONTROL else ""
    with socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(raw_request("POST", "/v1/report", body, number))
        require(b" 200 " in link.recv(4096), "the report was refused")


Nodes(1).start_all()
put("acme", 100)
settle(
    "POST",
    "/v1/reserve",
    {"workspace": "acme", "key": "job", "amounts": {"t": 100}, "ttl_ms": 3_000},
)
report()
time.sleep(3)
report()
time.sleep(2.5)
status = charge("acme", "next", 50)["status"]
verdict(f"1.5 s after the answered expiry, a charge that fits is {status}", status != "allowed")
