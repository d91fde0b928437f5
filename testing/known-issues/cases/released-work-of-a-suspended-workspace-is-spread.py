"""Work whose hold was released is billed under its scope's record key (CL21).

A workspace is suspended, and a stream's hold is released. The stream counts 150 tokens in 3 s, and
ends. CONTROL=1: the workspace is not suspended.
"""

import hashlib

from callers_kit import CONTROL, figures, python_caller, start_nodes
from harness import put, require, settle, verdict

SOURCE = """
import os, time
from tallyhall import Client

with Client(os.environ["URL"]).stream_reservation("acme", {"t": 500}, key="job") as hold:
    print("began"), input()
    for _ in range(150):
        hold.use("t", 1)
        time.sleep(0.02)
"""

start_nodes()
put("acme", 10**6)
caller = python_caller(SOURCE)
caller.expect("began")
settle("PUT", "/v1/workspaces/acme", {"suspended": not CONTROL})
settle("POST", "/v1/release", {"workspace": "acme", "key": "job"})
caller.tell()
caller.wait()
require(figures("acme")["t"] == 150, "the work was not billed once")
key = "record:" + hashlib.sha256(b"job").hexdigest()
billed = settle("POST", "/v1/lookup", {"workspace": "acme", "key": key}).get("billed", {}).get("t")
verdict(f"the record key has {billed or 0} of 150 tokens", billed != 150)
