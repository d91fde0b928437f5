"""While a split workspace is being backed up, a caller is cut off for a few seconds. Its scopes end
with their commits unanswered, and it logs their `log_lines`. The holds expire, so the client then
records the work, and the cluster bills it once. The backup is restored with that log.

Right: the restore bills each job once too. With CONTROL=1 the cut comes after the backup.
Needs httpx.
"""

import contextlib
import importlib
import importlib.util
import os
import shutil
import socket
import subprocess
import sys
import threading

from harness import (
    LAUNCHER,
    PORT,
    SCRATCH,
    SPARE_PORT,
    URL,
    Nodes,
    at_once,
    batch,
    end,
    eventually,
    put,
    require,
    spawn,
    split,
    tallyhall,
    usage,
    verdict,
)

JOBS, WORK = 40, 30
require(importlib.util.find_spec("httpx"), "httpx is missing")
sys.path.insert(0, "clients/python/src")
Client = importlib.import_module("tallyhall").Client
Refused = importlib.import_module("tallyhall").Refused
is_cut, work_ends = threading.Event(), threading.Event()


def pump(source, sink):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not is_cut.is_set():
            sink.sendall(data)
    for each in (source, sink):
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def forward(server):
    while True:
        near = server.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", PORT))
            for pair in ((near, far), (far, near)):
                threading.Thread(target=pump, args=pair, daemon=True).start()


def job(number):
    with (
        contextlib.suppress(Refused),
        client.stream_reservation("w", {"t": 100}, key=f"job{number}", ttl=2) as hold,
    ):
        hold.use("t", WORK)
        work_ends.wait()
    lines.extend(hold.log_lines)


def fill(group):
    batch("charge", "w", [f"{group}-{i}" for i in range(1000)], amounts={"other": 1})


nodes = Nodes(1, ("--warm-up-seconds=0",), "-Xmx1g").start_all()
put("w", 10**6, "lifetime")
put("w", 10**9, name="other")
split("w", 2, pin=True)
at_once(fill, range(900), 4)  # So that the backup takes some seconds.
listener = socket.create_server(("127.0.0.1", SPARE_PORT))
threading.Thread(target=forward, args=(listener,), daemon=True).start()
client, lines = Client(f"http://127.0.0.1:{SPARE_PORT}", timeout=1), []
jobs = [threading.Thread(target=job, args=(i,), daemon=True) for i in range(JOBS)]
for each in jobs:
    each.start()
require(eventually(lambda: usage("w")["held"] == JOBS * 100, 10), "the jobs did not start")

command = [LAUNCHER, "backup", SCRATCH / "b", "--url", URL, "--mb-per-s", "1"]
backup = spawn(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
backup.stdout.readline()  # It has begun.
if os.environ.get("CONTROL") == "1":
    backup.communicate()
is_cut.set()
work_ends.set()
for each in jobs:
    each.join()
require(eventually(lambda: usage("w")["held"] == 0, 10), "the holds did not expire")
is_cut.clear()
require(eventually(lambda: usage("w")["used"] == JOBS * WORK, 20), "the work was not recorded")
require(backup.wait() == 0, "no backup")
client.close()
print("a scope's line:", lines[0])

end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
(SCRATCH / "work.jsonl").write_text("".join(line + "\n" for line in lines))
restored = tallyhall("restore", SCRATCH / "b", "--work", SCRATCH / "work.jsonl", "--url", URL)
require(restored.returncode == 0, restored.stdout + restored.stderr)
print(restored.stdout)
billed = usage("w")["used"]
verdict(f"the old cluster billed {JOBS * WORK}, the restored one {billed}", billed != JOBS * WORK)
