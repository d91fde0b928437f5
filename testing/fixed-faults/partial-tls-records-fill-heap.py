"""Requests that are still arriving count against the callers' memory, with TLS too.

8,000 binary callers, fewer than max-connections, each send most of one 16 KB TLS record, as on a
network that has begun to lose packets. The node may close their connections, but must not run out
of heap.
"""

import os
import resource
import socket
import ssl
import struct
import time

from connectors_kit import Api
from harness import SCRATCH, Nodes, at_once, eventually, require, tallyhall, verdict
from outside_kit import is_ready

HEAP, CALLERS = os.environ.get("HEAP", "128m"), int(os.environ.get("CALLERS", 8_000))
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
require(most > CALLERS + 500, f"this needs ulimit -Hn above {CALLERS + 500}")
resource.setrlimit(resource.RLIMIT_NOFILE, (CALLERS + 500, most))
secrets = SCRATCH / "secrets"
require(tallyhall("credentials", secrets).returncode == 0, "no credentials were made")
nodes = Nodes(1, (f"--credentials={secrets}/node", "--warm-up-seconds=0"), f"-Xmx{HEAP}")
nodes.start(0)
require(eventually(lambda: is_ready(Api(secrets), 0), 60), "the node did not start")
context = ssl.create_default_context(cafile=secrets / "ca.pem")


def frame(body):
    return struct.pack(">I", len(body)) + body


def greeted_caller(_):
    """Returns the connection, and an encrypted record for it. It shows no token."""
    link = socket.create_connection(("127.0.0.1", nodes.port("binary", 0)), timeout=10)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    def finish(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                if not (data := link.recv(65536)):
                    raise ConnectionError from None
                incoming.write(data)

    finish(tls.do_handshake)
    tls.write(frame(b"TALLYHAL\4\0"))
    finish(tls.read)
    tls.write(frame(bytes(16_380)))
    return link, outgoing.read()


began = time.time()
try:
    callers = at_once(greeted_caller, range(CALLERS), 6)
except OSError as error:
    require(False, f"a caller could not connect: {error!r} {nodes.errors(0)[-1:]}")
require(time.time() < began + 50, "connecting took so long that the first callers count as silent")
for link, record in callers:
    try:
        link.sendall(record[:-1])
    except OSError:
        continue
node = nodes.process[0]
stopped = eventually(lambda: node.poll() is not None, 8)
print(nodes.log(0)[-1])
outcome = f"exited with {node.poll()}" if stopped else "went on"
verdict(f"with -Xmx{HEAP} and {CALLERS} unfinished records, the node {outcome}", stopped)
