"""A peer may write as soon as its TLS handshake ends, however much it has waiting. The node must
keep that link.

A node that dials a peer sends its greeting and every queued frame right behind its last handshake
message. This does the same with the cluster's own node certificate, and waits for the greeting that
serves as the receipt.
"""

import socket
import ssl
import struct

from connectors_kit import Api
from harness import SCRATCH, Nodes, eventually, require, tallyhall, verdict
from outside_kit import is_ready

GREETING = b"TALLYP\0\1"
SIZES = (
    1_000,
    30_000,
    40_000,
    131_072,
    229_376,
)  # The last two are a snapshot's chunks of records and of image.
secrets = SCRATCH / "secrets"
require(tallyhall("credentials", secrets).returncode == 0, "no credentials were made")
debug = "-Dorg.slf4j.simpleLogger.log.io.tallyhall.server.net=debug"
nodes = Nodes(1, (f"--credentials={secrets}/node", "--warm-up-seconds=0"), f"-Xmx256m {debug}")
nodes.start(0)
require(eventually(lambda: is_ready(Api(secrets), 0), 60), "the node did not start")
context = ssl.create_default_context(cafile=secrets / "ca.pem")
context.load_cert_chain(secrets / "node/node.pem", secrets / "node/node-key.pem")


def is_kept(size):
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

    with socket.create_connection(("127.0.0.1", nodes.port("peer", 0)), timeout=5) as link:
        try:
            finish(tls.do_handshake)
            note = GREETING + b"x" * size  # A frame that a node reads and ignores.
            tls.write(GREETING + struct.pack(">I", len(note)) + note)
            return finish(tls.read).startswith(GREETING)
        except OSError:
            return False


kept = {size: is_kept(size) for size in SIZES}
print(
    *(
        f"{size} bytes behind the handshake: {'kept' if ok else 'reset'}"
        for size, ok in kept.items()
    ),
    sep="\n",
)
print(*{line for line in nodes.log(0) if line.startswith("java.io.IOException")}, sep="\n")
require(kept[SIZES[0]], "even a small frame got no receipt")
reset = sum(not ok for ok in kept.values())
verdict(f"valid peer links that were reset: {reset} of {len(SIZES)}", reset)
