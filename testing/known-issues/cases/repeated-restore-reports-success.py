"""A cluster is restored and taken into use. Its limit is then cut by mistake, and the operator runs
the same restore at it again. docs/backup.md: a cluster that has had a limit is refused. The
command may refuse, or say that it changed nothing. It must not exit 0 with "restored" and leave
the mistake in place.

CONTROL=1: the second run has a newer backup of the old cluster.
"""

import os
import shutil

from harness import SCRATCH, URL, Nodes, charge, end, put, require, tallyhall, usage, verdict

nodes = Nodes().start_all()
put("acme", 1_000)
for folder in ("first", "second"):
    require(
        tallyhall("backup", SCRATCH / folder, "--url", URL).returncode == 0, "the backup failed"
    )
end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.start_all()
first = tallyhall("restore", SCRATCH / "first", "--url", URL)
require(first.returncode == 0, f"the restore failed: {first.stderr}")
require(charge("acme", "k", 3)["status"] == "allowed", "the restored cluster does not charge")
put("acme", 5)
again = tallyhall(
    "restore", SCRATCH / ("second" if os.environ.get("CONTROL") == "1" else "first"), "--url", URL
)
limit, said = usage("acme")["limit"], (again.stdout or again.stderr).strip()
verdict(
    f"exit {again.returncode}: {said}; the limit is {limit}",
    again.returncode == 0 and again.stdout == first.stdout and limit != 1_000,
)
