"""Right: a backup succeeds while every range has a leader, and replicas that can be read (BK1, P11).

The cluster is full, which is when an operator wants a backup: node1 is short of disk, and node2 has no
byte free. Reads and resends go on. node2 agrees to be read, but cannot file its recent keys, and so
never sends them. The command waits its whole timeout for that, and then may ask the same node again.

CONTROL=1 leaves node2 30 MiB, so that it is full but can write. Uses PORT to PORT + 29.
"""

from full_kit import leave_free, own_mounts, resend, small_disk

own_mounts()

import time

from core_kit import charge_thousands
from fleet import CONTROL, WORKSPACES, Fleet, limits, ranges, say
from harness import SCRATCH, URL, eventually, require, tallyhall, usage, verdict

fleet = Fleet("--lanes=1")
for node in range(3):
    small_disk(fleet.data(node), 600)
fleet.found([0, 1, 2])
limits()
charge_thousands(WORKSPACES, "k", 24)
leave_free(fleet.data(2), 30 if CONTROL else 0)
leave_free(fleet.data(1), 200)
require(
    eventually(lambda: {each["leader"] for each in ranges()} == {"node0"}, 20),
    "node0 does not lead",
)
leave_free(fleet.data(2), 30 if CONTROL else 0)
require(
    resend("w0", ["k-0-0"]) == {"replayed": 1} and usage("w0")["used"] == 1000, "reads do not go on"
)
say("node0 has room and leads every range; resends and reads go on")

began = time.time()
done = tallyhall("backup", SCRATCH / "backup", "--url", URL)
said = (done.stdout + done.stderr).strip().splitlines()[-1]
verdict(
    f"the backup ended with {done.returncode} after {time.time() - began:.0f} s: {said}",
    done.returncode,
)
