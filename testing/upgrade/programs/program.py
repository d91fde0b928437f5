"""Charges and streams until its input ends, and prints each piece of work that must be billed."""

import sys
import threading
import time

from tallyhall import Client, Refused

NODES, WORKSPACE = sys.argv[1].split(","), sys.argv[2]
UNDECIDED = ("moving", "busy", "unknown")


def take_turn(client: Client, key: str) -> None:
    print("put", client.put_limit(WORKSPACE, "tokens", 10**9, "lifetime").status)
    print("read", client.usage(WORKSPACE).status)
    while (status := client.charge(WORKSPACE, {"calls": 1}, key=key).status) in UNDECIDED:
        time.sleep(0.1)
    print("charge", status)
    try:
        with client.stream_reservation(WORKSPACE, {"tokens": 3}, ttl=1) as hold:
            for _ in range(5):
                hold.use("tokens", 1)
                print("token", hold.key)
                time.sleep(0.1)
        print("scope ok")
    except Refused as refused:
        print("scope", refused.answer.status)


reader = threading.Thread(target=sys.stdin.read, daemon=True)
reader.start()
with Client(NODES) as tallyhall:
    turn = 0
    while reader.is_alive():
        take_turn(tallyhall, f"call {(turn := turn + 1)}")
