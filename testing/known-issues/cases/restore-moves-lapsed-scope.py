"""A restore puts work in the period that the old cluster put it in, or names it.

A worker is frozen inside a scope over the end of a day. Its hold expires, so its work is recorded
in the new day. It logs the scope's decided_at, as the manual says. CONTROL=1 does not freeze it.
"""

import importlib.util
import os
import shutil
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime

from harness import SCRATCH, URL, Nodes, put, require, settle, spawn, tallyhall, verdict

WORKER = f"""
import json, sys
sys.path.insert(0, "clients/python/src")
import tallyhall
with tallyhall.Client("{URL}") as client:
    with client.reservation("w", {{"t": 700}}, key="job", ttl=2) as hold:
        print("working", flush=True)
        input()
        hold.use("t", 700)
    print(json.dumps({{"workspace": "w", "key": hold.key, "amounts": {{"t": 700}}, "decided_at": hold.decided_at.isoformat()}}))
"""


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def days():
    rows = [
        settle("GET", f"/v1/workspaces/w/usage?at={iso(at)}")["usage"][0]
        for at in (midnight - 1, midnight + 1)
    ]
    return [(row["used"], row["overage"]) for row in rows]


require(importlib.util.find_spec("httpx"), "install httpx")
nodes = Nodes(flags=("--warm-up-seconds=0",)).start_all()
midnight = int(time.time()) + 10
put("w", 1000, period="day", anchor=iso(midnight))
require(
    tallyhall("backup", SCRATCH / "backup", f"--url={URL}").returncode == 0, "the backup failed"
)
worker = spawn(
    [sys.executable, "-B", "-c", WORKER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
)
require(
    worker.stdout.readline() == "working\n" and time.time() < midnight - 1,
    "the scope did not begin in time",
)
if not os.environ.get("CONTROL"):
    worker.send_signal(signal.SIGSTOP)
time.sleep(midnight + 3 - time.time())
worker.send_signal(signal.SIGCONT)
(SCRATCH / "work.jsonl").write_text(worker.communicate("\n")[0])
old = days()
nodes.stop(0)
shutil.rmtree(nodes.data(0))
nodes.start_all()
done = tallyhall("restore", SCRATCH / "backup", "--work", SCRATCH / "work.jsonl", f"--url={URL}")
print(done.stdout)
require(done.returncode == 0, done.stderr)
verdict(f"(used, overage) of the two days: old cluster {old}, restored {days()}", old != days())
