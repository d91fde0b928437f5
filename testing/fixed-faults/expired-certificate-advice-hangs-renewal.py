"""Right: an operator who does what the log of a node with an expired certificate says gets the
cluster back. All nodes share one certificate, so they expire together, and each then logs "restart
the nodes in turn". By docs/operations.md, the next is restarted once the last one is ready.

CONTROL=1 restarts them together, as docs/security.md says.
"""

import subprocess
import time

from harness import LAUNCHER, eventually, program, require, verdict
from operator_kit import log
from trial_kit import CONTROL, Secured, done

SLOTS, LIFE = (0, 1, 2), 45
cluster = Secured()
ends = time.time() + LIFE
back = [program("faketime", "faketime"), "-f", f"-{818 * 86400 - LIFE}"]
made = subprocess.run([*back, LAUNCHER, "credentials", cluster.secrets], capture_output=True)
require(made.returncode == 0, f"no short certificate: {made.stderr}")
cluster.found(SLOTS)
require(time.time() < ends, "the cluster came up too late")


def advice():
    return [line for line in log(0) if "ERROR" in line and "expired" in line]


require(eventually(advice, LIFE + 30), "the certificate did not expire")
print(advice()[0].partition("; ")[2])
time.sleep(3)

done("credentials", cluster.secrets)
together = CONTROL or "in turn" not in advice()[0] or "together" in advice()[0]
for group in [SLOTS] if together else [[i] for i in SLOTS]:
    for i in group:
        cluster.stop(i)
    for i in group:
        cluster.start(i, SLOTS)
    if not all(cluster.wait("ready", i, 45) for i in group):
        print(*(line[25:230] for line in log(group[0])[-3:]), sep="\n")
        verdict(f"node{group[0]} has the new certificate, and is not ready after 45 s", True)
verdict("all 3 nodes are ready", False)
