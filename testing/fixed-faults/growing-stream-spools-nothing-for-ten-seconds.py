"""With a spool, a kill loses at most a second of work, also in an outage (CL27).

An admitted Python scope that grows its hold counts a batch of 500 tokens each second, which is one
step. The node freezes, and the process is killed 9 s later. Another client then settles the folder.
CONTROL=1: the scope reserves enough, and does not grow.
"""

import time

from callers_kit import figures, freeze, python_caller, spooled, start_nodes
from harness import SCRATCH, eventually, put, require, verdict

WORKER = """
import os, sys, time
from tallyhall import Client, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1_000_000}, sys.argv[1]))
size, step = (100_000, None) if os.environ.get("CONTROL") == "1" else (500, {"t": 500})
with client.stream_reservation("acme", {"t": size}, ttl=30, grow_by=step, unchecked_after=0.5) as hold:
    print("unchecked" if hold.unchecked else "checked")
    input()
    while True:
        hold.use("t", 500)
        print(time.time())
        time.sleep(1)
"""
SETTLER = """
import os, sys
from tallyhall import Client, Unchecked

with Client(os.environ["URL"], unchecked=Unchecked({"t": 1}, sys.argv[1])):
    input()
"""


def run(start_worker):
    nodes, folder = start_nodes(), SCRATCH / "bills"
    put("acme", 10**6)
    for _ in range(3):
        figures("acme")
    worker = start_worker(folder)
    worker.expect("checked")
    # The node is away: it neither answers nor gets what was sent to it.
    freeze(nodes)
    worker.tell()
    used_at = [float(worker.line()) for _ in range(9)]
    time.sleep(0.5)
    killed_at = time.time()
    worker.kill()
    print("the spool has", [bill["amounts"] for bill in spooled(folder)])
    nodes.process[0].kill()
    nodes.process[0].wait()
    nodes.start(0)
    nodes.wait_ready()
    python_caller(SETTLER, folder)
    require(eventually(lambda: not spooled(folder), 30), "the spool was not settled")
    require(eventually(lambda: figures("acme", "held")["t"] == 0, 60), "the hold did not end")
    billed, owed = figures("acme")["t"], 500 * sum(at < killed_at - 1 for at in used_at)
    lost = killed_at - used_at[billed // 500] if billed < 500 * len(used_at) else 0
    verdict(
        f"{owed} tokens were over a second old at the kill; billed {billed}; {lost:.1f} s of work lost",
        billed < owed,
    )


if __name__ == "__main__":
    run(lambda folder: python_caller(WORKER, folder))
