"""A scope reports every 0.7 s, so a kill loses at most a second while the cluster is in reach (CL16).

An outage has left 400,000 bills in a shared folder, which is four processes' most. The cluster is
back. A Python stream on that folder counts the milliseconds that it has run, so the cluster's
`reported` shows what a kill would lose. Needs 1.6 GB of disk. CONTROL=1: the folder is empty.
"""

import json
import time
from datetime import UTC, datetime

from callers_kit import CONTROL, python_caller, start_nodes
from harness import SCRATCH, call, put, verdict

SOURCE = """
import os, sys, time
from tallyhall import Client, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 10**9}, sys.argv[1]))
with client.stream_reservation("acme", {"t": 10**6}, unchecked_after=20) as hold:
    began = time.time()
    print(hold.key, began)
    while True:
        hold.set({"t": int((time.time() - began) * 1000)})
        time.sleep(0.02)
"""

start_nodes()
put("acme", 10**9)
put("other", 10**9)
folder = SCRATCH / "bills"
folder.mkdir()
bill = {
    "workspace": "other",
    "amounts": {"t": 1},
    "unchecked": True,
    "began_at": datetime.now(UTC).isoformat(),
}
for i in range(0 if CONTROL else 400_000):
    (folder / f"{i:036}.json").write_text(json.dumps(bill | {"key": f"k{i}"}))
time.sleep(5)
key, began = python_caller(SOURCE, folder).line().split()
lags = []
while (ran := time.time() - float(began)) < 20:
    found = call("POST", "/v1/lookup", {"workspace": "acme", "key": key})
    if found["status"] == "found":
        lags.append(ran - found.get("reported", {}).get("t", 0) / 1000)
    time.sleep(0.05)
share = sum(lag > 1 for lag in lags) / len(lags)
verdict(
    f"a kill would have lost up to {max(lags):.1f} s, and over a second for {share:.0%} of the time",
    max(lags) > 1.3,
)
