"""`Client` works under gevent even if it was made before gevent patched the standard library
(CL12), so a scope keeps its hold and reports every 0.7 s (CL16, CL17).

A client with a spool folder is made, and gevent then patches. The folder has a bill that a process
left a moment ago, as after a restart. Seven seconds later a stream with a time to live of 3 s counts
a token every 0.1 s. It is killed after 8 s, on a healthy cluster. CONTROL=1: the folder is empty.
"""

import json
import time
from datetime import UTC, datetime

from callers_kit import CONTROL, figures, python_caller, spooled, start_nodes
from harness import SCRATCH, eventually, put, require, settle, verdict

SOURCE = """
import os, sys, time
from tallyhall import Client, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, sys.argv[1]))
from gevent import monkey
monkey.patch_all()

time.sleep(7)
with client.stream_reservation("acme", {"t": 1000}, ttl=3, unchecked_after=2) as hold:
    print("unchecked" if hold.unchecked else hold.key)
    while True:
        hold.use("t", 1)
        print(time.time())
        time.sleep(0.1)
"""

start_nodes()
put("acme", 10**6)
put("other", 10**6)
folder = SCRATCH / "bills"
folder.mkdir()
if not CONTROL:
    bill = {"workspace": "other", "key": "k", "amounts": {"t": 5}, "unchecked": True}
    (folder / "left.json").write_text(
        json.dumps(bill | {"began_at": datetime.now(UTC).isoformat()})
    )
caller = python_caller(SOURCE, folder)
key = caller.line()
require(key != "unchecked", "the scope was not admitted")
used_at = [float(caller.line()) for _ in range(80)]
hold = settle("POST", "/v1/lookup", {"workspace": "acme", "key": key})["hold"]
killed_at = time.time()
caller.kill()
used_at += map(float, iter(caller.lines.get, None))
owed = sum(at < killed_at - 1 for at in used_at)
print(f"it counted {len(used_at)} tokens in {killed_at - used_at[0]:.1f} s")
eventually(lambda: figures("acme", "held")["t"] == 0, 10)
print("the caller's log:", caller.log()[-600:])
billed, kept = figures("acme")["t"], [it["amounts"] for it in spooled(folder)]
verdict(
    f"the running stream's hold was {hold}; of {owed} tokens over a second old, {billed} are billed; spooled: {kept}",
    hold != "open" or billed < owed - 10,
)
