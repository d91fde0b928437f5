"""bill-log bills each line once, and waits through a slow or absent cluster (GW11, GW15).

It has a backlog of 8,000 lines, about 1 MB of requests, and a link of 400 kbit/s, which could carry
them in 25 s. It is restarted whenever it ends, as the manual says. Within 90 s all must be billed.
With CONTROL=1 the link has 4 Mbit/s.
"""

import contextlib
import socket
import subprocess
import threading
import time

from edge_kit import CONTROL, SMALL_HEAP, background, lines, one_node
from harness import LAUNCHER, PORT, SCRATCH, put, spawn, usage, verdict

BYTES_PER_SECOND, RELAY = 500_000 if CONTROL else 50_000, PORT + 12
wire, free_at = threading.Lock(), 0.0


def carry(source, target, is_slow):
    global free_at
    with contextlib.suppress(OSError), source, target:
        while data := source.recv(1400):
            if is_slow:
                with wire:
                    free_at = due = max(free_at, time.time()) + len(data) / BYTES_PER_SECOND
                time.sleep(max(0, due - time.time()))
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        background(carry, near, far, True)
        background(carry, far, near, False)


one_node()
put("acme", 10**9)
background(relay, socket.create_server(("127.0.0.1", RELAY)))
(SCRATCH / "log").write_text(lines("0123456789abcdef0123456789", 8000))
command = [LAUNCHER, "bill-log", SCRATCH / "log", "--state", SCRATCH / "state"]
command += ["--url", f"http://127.0.0.1:{RELAY}"]
follower, endings, deadline = None, [], time.time() + 90
while time.time() < deadline and usage("acme")["used"] < 8000:
    if follower and follower.poll() is not None:
        endings.append(follower.stderr.read().strip()[-120:])
    if not follower or follower.returncode is not None:
        follower = spawn(command, env=SMALL_HEAP, stderr=subprocess.PIPE, text=True)
    time.sleep(0.5)
billed = usage("acme")["used"]
verdict(
    f"{billed} of 8,000 lines are billed; it ended {len(endings)} times: {set(endings)}",
    billed != 8000,
)
