"""`bill-log` bills each line once, whichever state folder it is given, and however late.

One log's 100 lines are billed with a new folder, and 30 hours later the command gets its earlier folder
back. Another log's folder is moved to another disk while the command is down for those hours, and its
100 lines were never sent.
"""

import shutil
import subprocess

from edge_kit import SMALL_HEAP, bill_once, later, lines, rejected
from harness import LAUNCHER, SCRATCH, URL, eventually, put, require, settle, usage, verdict
from retention_kit import AgingNodes

nodes = AgingNodes()


def clock():
    return later(f"{nodes.ahead / 3600:.5f}")


def write_keys_to_files():
    command = [*clock(), LAUNCHER, "backup", SCRATCH / "backup", "--url", URL]
    done = subprocess.run(command, capture_output=True, text=True, env=SMALL_HEAP)
    require(done.returncode == 0, f"the backup failed: {done.stderr}")


for name in ("twice", "never"):
    put(name, 10**9, "lifetime")
    (log := SCRATCH / f"{name}.log").touch()
    bill_once(log, SCRATCH / name)
    log.write_text(text := lines("a", 100, name))
    if name == "twice":
        bill_once(log, SCRATCH / "later")
        probe = {"workspace": name, "key": "a-0@" + text.split('"')[7].replace(".", "")}
require(settle("POST", "/v1/lookup", probe)["status"] == "found", "the lines were not billed")
shutil.copytree(SCRATCH / "never", SCRATCH / "moved")
write_keys_to_files()
nodes.traffic()
for hours in (15, 14, 0.5, 0.5):
    nodes.pass_hours(hours)
    write_keys_to_files()
is_gone = eventually(lambda: settle("POST", "/v1/lookup", probe)["status"] == "not_found", 30)
require(is_gone, "the keys are still remembered")
bill_once(SCRATCH / "twice.log", SCRATCH / "twice", before=clock())
bill_once(SCRATCH / "never.log", SCRATCH / "moved", before=clock())
billed, named = [usage(it)["used"] for it in ("twice", "never")], len(rejected(SCRATCH / "twice"))
verdict(f"100 lines of each log are billed as {billed}, and {named} named", billed != [100, 100])
