"""A commit that is sent over a second after its hold has expired must charge nothing.

The followers are paused, and then their idle leader. It reads the commit as it wakes, just before
it finds them slow. That is a race, which about one trial in five meets.
CONTROL=1 leaves the followers running.
"""

import os
import signal
import socket
import struct
import time

from harness import Nodes, charge, first_range, instant, put, require, settle, verdict

nodes = Nodes(3, ("--testing", "--warm-up-seconds=0", "--lanes=1")).start_all()
put("w", 10**6)


def framed(body):
    return struct.pack(">I", len(body)) + body


def counted(data):
    return bytes([len(data)]) + data


def commit_frame(key):
    """Request 1 with a timeout of 10 s, as in api/protocol.md. HTTP would take another turn."""
    commit = b"\2" + counted(b"w") + counted(key.encode()) + b"\1\1t\5" + b"\0\0\0"
    return framed(b"\1\x90\x4e" + counted(commit))


def send(number, *which):
    for i in which:
        nodes.process[i].send_signal(number)


def end_of_a_late_commit(key, silent_seconds):
    leader = int(first_range("w")["leader"].removeprefix("node"))
    followers = [] if os.environ.get("CONTROL") else [i for i in range(3) if i != leader]
    with socket.create_connection(("127.0.0.1", nodes.port("binary", leader)), 15) as link:
        link.sendall(framed(b"TALLYHAL\5\0\2"))
        link.recv(1000)
        for i in range(5):
            charge("w", f"{key}-{i}")
            time.sleep(0.1)
        hold = {"workspace": "w", "key": key, "amounts": {"t": 5}, "ttl_ms": 1500}
        expiry = instant(settle("POST", "/v1/reserve", hold)["expires_at"])
        time.sleep(max(0, expiry - time.time() - 0.1 - silent_seconds))
        send(signal.SIGSTOP, *followers)
        time.sleep(silent_seconds)
        send(signal.SIGSTOP, leader)
        time.sleep(1.3)
        link.sendall(commit_frame(key))
        time.sleep(0.02)
        send(signal.SIGCONT, leader)
        time.sleep(0.05)
        send(signal.SIGCONT, *followers)
        require(link.recv(1000), "the node has closed the connection")
        time.sleep(1)
    return settle("POST", "/v1/lookup", {"workspace": "w", "key": key})["hold"]


ends = []
while len(ends) < 16 and "committed" not in ends:
    time.sleep(5)  # A leader that has met a slow quorum asks first for that long.
    ends.append(end_of_a_late_commit(f"h{len(ends)}", 0.2 + 0.04 * (len(ends) % 5)))
verdict(f"the holds ended as {ends}", "committed" in ends)
