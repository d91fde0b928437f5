"""Nodes know each other by name. A look-up that takes 3 s must not stall a node's other callers.

Each JVM has a hosts file of its own; a pipe in its place stands in for the slow resolver.
"""

import os
import threading
import time

from harness import SCRATCH, Nodes, init, put, require, settle, usage, verdict

TABLE = "127.0.0.1 localhost n0.test n1.test n2.test\n"
hosts = [SCRATCH / f"hosts{i}" for i in range(3)]
nodes = Nodes(3, ["--io-threads=1"], host=lambda _, i: f"n{i}.test")
for i, file in enumerate(hosts):
    file.write_text(TABLE)
    nodes.start(i, TALLYHALL_JAVA_OPTS=f"-Xmx400m -Djdk.net.hosts.file={file}")
init()
nodes.wait_ready()
workspaces = [f"w{n}" for n in range(20)]
for workspace in workspaces:
    put(workspace, 5)
time.sleep(35)  # Forwarding connections idle out after 15 s, and the JVM forgets names after 30.


looked_up = threading.Event()


def resolve_slowly():
    while True:
        with open(hosts[0], "w") as pipe:
            looked_up.set()
            time.sleep(3)
            pipe.write(TABLE)
        time.sleep(0.1)


hosts[0].unlink()
os.mkfifo(hosts[0])
threading.Thread(target=resolve_slowly, daemon=True).start()
reads = threading.Thread(target=lambda: [usage(workspace) for workspace in workspaces], daemon=True)
reads.start()
worst = 0
while reads.is_alive():
    began = time.time()
    settle("GET", "/health/live")
    worst = max(worst, time.time() - began)
    time.sleep(0.05)
require(looked_up.is_set(), "node0 looked up no name, so the fault was not reached")
verdict(f"longest wait for /health/live, in seconds: {worst:.1f}", worst > 1.5)
