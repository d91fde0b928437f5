"""A follower that comes back late gets every row, or stops, also after a restore (GW17).

It is down while the cluster is restored, ten charges are made, and 30 hours pass. With CONTROL=1
there is no restore. It needs Debian's PostgreSQL.
"""

import shutil
import subprocess
import time

from edge_kit import CONTROL, SMALL_HEAP, Database, later
from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    charge,
    end,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    tallyhall,
    verdict,
)
from retention_kit import AgingNodes

database, nodes = Database(), AgingNodes()


def follow():
    command = [LAUNCHER, "feed", "--into", database.url, "--once", "--url", URL]
    clock = later(f"{nodes.ahead / 3600:.5f}")
    return subprocess.run([*clock, *command], capture_output=True, text=True, env=SMALL_HEAP)


def back_up():
    require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")


def restore():
    nodes.found_a_cluster = False
    for i in range(3):
        end(nodes.process[i])
        shutil.rmtree(nodes.data(i))
    for i in range(3):
        nodes.start(i, **nodes.environment)
    require(eventually(lambda: all(is_healthy("live", i) for i in range(3)), 90), "no new nodes")
    time.sleep(3)
    require(tallyhall("restore", SCRATCH / "backup", "--url", URL).returncode == 0, "no restore")
    nodes.wait_ready()


put("acme", 100)
settle("PUT", "/v1/workspaces/acme", {"itemise": True})
require(follow().returncode == 0, "the first run failed")
back_up()
if not CONTROL:
    restore()
require(all(charge("acme", f"k{i}")["status"] == "allowed" for i in range(10)), "not charged")
# A backup writes the records in memory to a file, as a busy node does by itself.
shutil.rmtree(SCRATCH / "backup")
back_up()
nodes.forget()
done = follow()
verdict(
    f"it has {database.rows()} of 10 rows, and exits {done.returncode}: {done.stderr.strip()}",
    database.rows() != 10 and done.returncode == 0,
)
