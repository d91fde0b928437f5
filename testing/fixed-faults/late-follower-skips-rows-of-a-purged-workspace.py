"""A follower that comes back late gets every row, or is told that some are gone (GW16).

It is down for 26 hours, in which a workspace is charged ten times and purged. With CONTROL=1 the
workspace is only deleted.
"""

import subprocess

from edge_kit import CONTROL, SMALL_HEAP, later
from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    call,
    charge,
    eventually,
    put,
    require,
    tallyhall,
    verdict,
)

from purge_kit import Cluster

cluster = Cluster()


def follow():
    command = [LAUNCHER, "feed", "--to", SCRATCH / "rows", "--once", "--url", URL]
    clock = later(f"{cluster.ahead / 3600:.5f}")
    return subprocess.run([*clock, *command], capture_output=True, text=True, env=SMALL_HEAP)


put("acme", 100)
cluster.must("ok", "PUT", "/v1/workspaces/acme", {"itemise": True})
require(follow().returncode == 0, "the first run failed")
require(all(charge("acme", f"k{i}")["status"] == "allowed" for i in range(10)), "not charged")
cluster.must("ok", "DELETE", "/v1/workspaces/acme" + ("" if CONTROL else "?purge=true"))
cluster.pass_time(2.5 * 3600)
# A backup writes the records in memory to a file, as a busy node does by itself.
require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
cluster.pass_time(23.5 * 3600)
path = "/v1/workspaces/acme?include_deleted=true"
require(CONTROL or eventually(lambda: call("GET", path)["status"] == "not_found", 20), "no purge")
done = follow()
rows = sum(len(file.read_text().splitlines()) for file in (SCRATCH / "rows").glob("*.jsonl"))
verdict(
    f"it has {rows} of 10 rows, and exits {done.returncode}: {done.stderr.strip()}",
    rows != 10 and "too_old" not in done.stderr,
)
