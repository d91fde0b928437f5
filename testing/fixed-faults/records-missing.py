"""A follower that lost its records* files while it was stopped must charge no old key again."""

import time

from harness import (
    UNSETTLED,
    Nodes,
    batch,
    eventually,
    first_range,
    put,
    require,
    settle,
    split,
    usage,
    verdict,
)

nodes = Nodes(3, flags=("--lanes=1",), java_options="-Xmx1g").start_all()
put("q", 10**9)
split("q", 1, pin=True)
OLD_KEYS = [f"old{n}" for n in range(1000)]


def charge_old_keys(node):
    """Returns how many of them were charged as new."""
    keys, new = OLD_KEYS, 0

    def resend():
        nonlocal keys, new
        answers = batch("charge", "q", keys, node, amounts={"t": 1})
        new += sum(
            answer["status"] == "allowed" and not answer.get("replayed") for answer in answers
        )
        keys = [
            key for key, answer in zip(keys, answers, strict=False) if answer["status"] in UNSETTLED
        ]
        return not keys

    require(eventually(resend, 60), "some old keys got no decision in a minute")
    return new


charge_old_keys(0)
batches = 0
while not all((nodes.data(i) / "checkpoint").exists() for i in range(3)):
    require(batches < 20_000, "not every node has written a file named checkpoint")
    batch("charge", "q", [f"k{batches}-{n}" for n in range(1000)], amounts={"t": 1})
    batches += 1
require(charge_old_keys(0) == 0, "old keys were charged again before any file was lost")
print(f"every node has a checkpoint after {batches} batches")

victim = 2 if first_range("q")["leader"] != "node2" else 1
nodes.stop(victim)
files = list(nodes.data(victim).glob("records*"))
require(files, "the node has no records* files to lose")
for file in files:
    file.unlink()
nodes.start(victim)
nodes.wait_ready()
time.sleep(5)
print(settle("GET", "/v1/admin/status"))
nodes.lead(victim, "q")
before = usage("q")["used"]
again = charge_old_keys(victim)
rise = usage("q")["used"] - before
verdict(f"old keys charged again: {again} of 1000; used rose by {rise}", again or rise)
