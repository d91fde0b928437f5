"""One bit of a record file flips on a single node, and `status` says to mend the disk. The node is
stopped, the right file is put back, and it starts again. Every key should then be decided, but the
block is never read again, so its old and new keys still get `busy`.

With CONTROL=1 the bit is put right before the node has read it.
"""

import collections
import time

from fleet import CONTROL, Fleet, say, waits
from harness import batch, eventually, put, require, verdict


def send_all():
    """The same 6,000 keys each time."""
    return collections.Counter(
        answer["status"]
        for part in range(6)
        for answer in batch(
            "charge", "acme", [f"{part}-{i}" for i in range(1000)], amounts={"t": 1}
        )
    )


def flip(path):
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content)


nodes = Fleet("--lanes=1")
nodes.found([0])
put("acme", 10**6)
require(eventually(lambda: send_all()["allowed"] == 6000, 20), "the charges failed")
time.sleep(2)
nodes.stop(0)
files = sorted(nodes.data(0).glob("records-*"))
require(files, "no record file was written")

flip(files[0])
if not CONTROL:
    nodes.start(0)
    if nodes.ready(0, 20):
        say("with the flipped bit:", dict(send_all()))
        eventually(waits, 10)
        say("status:", *waits())
    nodes.stop(0)
flip(files[0])
nodes.start(0)
nodes.wait_live(0)
whole = eventually(lambda: send_all()["allowed"] == 6000, 30)
verdict(f"with the right file back: {dict(send_all())}", not whole)
