"""On a healthy cluster a limit of 100 should bind.

Requests take 150 ms to reach the node, and the scopes wait 100 ms. CONTROL=1: they wait 2 s.
"""

import time

from callers_kit import CONTROL, figures, python_caller, start_nodes
from clients_kit import Link
from harness import SCRATCH, put, verdict

SOURCE = """
import contextlib, os, sys, time
from tallyhall import Client, Refused, Unchecked

with Client(sys.argv[1], unchecked=Unchecked({"t": 100}, sys.argv[2])) as client:
    for _ in range(10):
        with contextlib.suppress(Refused):
            with client.stream_reservation("acme", {"t": 100}, unchecked_after=float(sys.argv[3])) as hold:
                hold.use("t", 100)
        time.sleep(0.8)
"""

start_nodes()
put("acme", 100)
python_caller(
    SOURCE, Link(lambda _: time.sleep(0.15)).url, SCRATCH / "bills", 2 if CONTROL else 0.1
).wait()
work = figures("acme")["t"]
verdict(f"{work} tokens were served and billed under a limit of 100 and a cap of 100", work > 200)
