"""Of three nodes, only the link between node0 and node1 is cut. Both still reach node2, so each is
in a majority that can talk. A node that says it is ready must then get calls decided: after 10 s
of grace, each of 40 workspaces must be charged through node0 within 20 s, or node0 must turn
unready so that a balancer passes it over. CONTROL=1 leaves the link whole.
"""

import asyncio
import collections
import contextlib
import glob
import os
import threading
import time
from pathlib import Path

from harness import Nodes, at_once, call, charge, is_healthy, put, verdict

PROXY_HOST, cut = "127.0.0.2", set()


def node_with_port(port):
    """Which of our nodes owns the socket that has this local port."""
    rows = [
        row.split()
        for name in ("tcp", "tcp6")
        for row in Path(f"/proc/net/{name}").read_text().splitlines()[1:]
    ]
    sockets = {f"socket:[{row[9]}]" for row in rows if int(row[1].split(":")[1], 16) == port}
    for i, process in list(nodes.process.items()):
        for descriptor in glob.glob(f"/proc/{process.pid}/fd/*"):
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) in sockets:
                    return i


async def relay(reader, writer, ends):
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 16):
            if ends != cut:
                writer.write(chunk)
    writer.close()


async def connect(reader, writer):
    port = writer.get_extra_info("sockname")[1]
    ends = {
        node_with_port(writer.get_extra_info("peername")[1]),
        (port - nodes.port("http", 0)) % 3,
    }
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(relay(reader, far_writer, ends), relay(far_reader, writer, ends))


async def proxy():
    ports = [nodes.port(kind, i) for kind in ("binary", "peer") for i in range(3)]
    servers = [await asyncio.start_server(connect, PROXY_HOST, port) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


nodes = Nodes(
    3,
    ["--bind=127.0.0.1", "--warm-up-seconds=0"],
    host=lambda kind, _: "127.0.0.1" if kind == "http" else PROXY_HOST,
)
threading.Thread(target=lambda: asyncio.run(proxy()), daemon=True).start()
nodes.start_all()
workspaces = [f"w{n}" for n in range(40)]
for workspace in workspaces:
    put(workspace, 10**9)
time.sleep(3)
if not os.environ.get("CONTROL"):
    cut.update((0, 1))
time.sleep(10)
calls = [(node, workspace) for node in range(3) for workspace in workspaces]
answers = at_once(lambda c: charge(c[1], f"k{c[0]}", node=c[0], seconds=20), calls, len(calls))
seen = [
    collections.Counter(a["status"] for c, a in zip(calls, answers, strict=False) if c[0] == node)
    for node in range(3)
]
ready = [is_healthy("ready", node) for node in range(3)]
print(next((a for a in answers if a["status"] != "allowed"), "all were allowed"))
print("status:", str(call("GET", "/v1/admin/status", node=2))[:500])
figure = "; ".join(
    f"node{node} ({'ready' if ready[node] else 'unready'}): {dict(seen[node])}" for node in range(3)
)
verdict(figure, any(ready[node] and seen[node]["allowed"] < len(workspaces) for node in range(3)))
