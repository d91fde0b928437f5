"""After a restore, no line is billed twice, and the database keeps each row that still counts.

100 lines are billed. 30 hours later their keys are forgotten, and a backup is restored into a cluster
that keeps keys for 72 hours. With CONTROL=1 it keeps them for 24. It needs Debian's PostgreSQL.
"""

import shutil
import subprocess
import time

from edge_kit import CONTROL, SMALL_HEAP, Database, bill_once, later, lines
from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    end,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    usage,
    verdict,
)
from retention_kit import AgingNodes

LOG, STATE, BACKUP = SCRATCH / "tallyhall.log", SCRATCH / "state", SCRATCH / "backup"
database, nodes = Database(), AgingNodes()


def clock():
    """What goes before a command, to give it the time of the cluster."""
    return later(f"{nodes.ahead / 3600:.5f}")


def run(*words):
    command = [*clock(), LAUNCHER, *words, "--url", URL]
    done = subprocess.run(command, capture_output=True, text=True, env=SMALL_HEAP)
    require(done.returncode == 0, f"{words[0]} failed: {done.stderr}")


def follow():
    run("feed", "--into", database.url, "--once")


put("acme", 10**9, "lifetime")
settle("PUT", "/v1/workspaces/acme", {"itemise": True})
LOG.write_text(lines("a", 100))
bill_once(LOG, STATE)
follow()
require(usage("acme")["used"] == database.rows() == 100, "the lines were not billed")
# A backup writes the records in memory to a file, as a busy node does by itself.
run("backup", BACKUP)
nodes.traffic()
for hours in (15, 14, 0.5, 0.5):
    nodes.pass_hours(hours)
    follow()
    run("backup", BACKUP)
probe = {"workspace": "acme", "key": database.ask("select min(key) from tallyhall.line_items")}
is_gone = eventually(lambda: settle("POST", "/v1/lookup", probe)["status"] == "not_found", 30)
require(is_gone, "the keys are still remembered")
run("backup", BACKUP)

nodes.found_a_cluster = False
for i in range(3):
    end(nodes.process[i])
    shutil.rmtree(nodes.data(i))
for i in range(3):
    nodes.start(i, f"--retention-hours={24 if CONTROL else 72}", **nodes.environment)
require(eventually(lambda: all(is_healthy("live", i) for i in range(3)), 90), "no new nodes")
time.sleep(3)
run("restore", BACKUP)
nodes.wait_ready()
follow()
bill_once(LOG, STATE, before=clock())
billed, rows = usage("acme")["used"], database.rows()
verdict(f"100 lines are billed as {billed}, and have {rows} rows", billed != 100 or rows != 100)
