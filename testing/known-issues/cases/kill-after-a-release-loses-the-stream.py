"""A killed caller loses at most its last second of work, also if somebody has released its hold.

A stream without a spool counts a token every 20 ms. Another caller releases its hold, and it is killed
3 s later. All but its last second must be billed. CONTROL=1: nobody releases the hold.
"""

import time

from callers_kit import CONTROL, figures, python_caller, start_nodes
from harness import eventually, put, require, settle, verdict

SOURCE = """
import os, time
from tallyhall import Client

with Client(os.environ["URL"]).stream_reservation("acme", {"t": 500}, ttl=3, key="job") as hold:
    print("began")
    while True:
        hold.use("t", 1)
        time.sleep(0.02)
"""

start_nodes()
put("acme", 10**6)
caller = python_caller(SOURCE)
caller.expect("began")
if not CONTROL:
    settle("POST", "/v1/release", {"workspace": "acme", "key": "job"})
time.sleep(3)
caller.kill()
require(eventually(lambda: not figures("acme", "held")["t"], 20), "the hold did not end")
billed = figures("acme")["t"]
verdict(f"billed {billed} of about 150 tokens", billed < 80)
