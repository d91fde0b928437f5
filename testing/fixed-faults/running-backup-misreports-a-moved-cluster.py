"""Right: when the addresses in --url come to lead to an adopted or restored cluster, a running
`backup --every` ends with 1, because its folder is "another cluster's backup" (cli/restore.md), or at
least says that. It does not go on for ever, saying that --url "leads to more than one cluster".
There are two addresses, as in deploy/tallyhall-backup.service, and both are of the same node.

CONTROL=1 only restarts the node.
"""

import os

from harness import LAUNCHER, PORT, SCRATCH, eventually, put, require, spawn, verdict
from operator_kit import found, process, start, url, wait
from trial_kit import CONTROL, done

found([0])
put("acme", 100)
both = f"{url(0)},http://localhost:{PORT}"
output = SCRATCH / "backup.log"
with open(output, "w") as log:
    command = [LAUNCHER, "backup", SCRATCH / "backup", "--every", "2", "--url", both]
    environment = {**os.environ, "TALLYHALL_JAVA_OPTS": "-Xmx200m"}
    backup = spawn(command, env=environment, stdout=log, stderr=log)
require(eventually(lambda: "backed up" in output.read_text(), 60), "no first backup")
process[0].terminate()
process[0].wait()
if not CONTROL:
    done("adopt", "moved", "--data", SCRATCH / "slot0")
start(0)
wait("ready", 0)
seen = len(output.read_text())
eventually(lambda: backup.poll() is not None, 25)
lines = output.read_text()[seen:].splitlines()
print(*lines[-2:], sep="\n")
false = sum("more than one cluster" in line for line in lines)
verdict(
    f"the backup runs: {backup.poll() is None}; {false} rounds blamed --url for leading to several clusters",
    false,
)
