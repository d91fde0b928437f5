"""Work that is done is billed, or else logged (CL21, CL27).

An unchecked stream of 70 is under way, and its user knows its key. The application passes its users'
keys on without a prefix. The user makes a charge of 1,000,000 under the stream's record key, which
is denied and costs nothing. CONTROL=1: under another key.
"""

import hashlib

from callers_kit import CONTROL, figures, freeze, python_caller, spooled, start_nodes, wake
from harness import SCRATCH, charge, put, require, verdict

SOURCE = """
import os, sys
from tallyhall import Client, Unchecked

with Client(os.environ["URL"], unchecked=Unchecked({"t": 100}, sys.argv[1])) as client:
    with client.stream_reservation("acme", {"t": 100}, unchecked_after=0.3) as hold:
        print(hold.key), input()
        hold.use("t", 70)
"""

nodes, folder = start_nodes(), SCRATCH / "bills"
put("acme", 1000)
freeze(nodes)
caller = python_caller(SOURCE, folder)
key = "mine" if CONTROL else "record:" + hashlib.sha256(caller.line().encode()).hexdigest()
if CONTROL:
    caller.line()
wake(nodes)
require(charge("acme", key, 10**6)["status"] == "denied", "the charge was not denied")
caller.tell()
caller.wait()
billed = figures("acme")["t"]
verdict(
    f"billed {billed} of 70; files left: {len(spooled(folder))}; logged: {caller.log()!r}",
    billed != 70,
)
