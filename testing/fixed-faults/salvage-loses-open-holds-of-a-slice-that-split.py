"""Open holds come back from a backup, and their commits are billed (BK17).

Holds are open in a split workspace, and are backed up. Its slice then splits, and the upper half loses
all its disks, so a salvage takes that from the backup. With CONTROL=1 the slice does not split.
"""

import collections
import json

from fleet import CONTROL, Fleet, say
from harness import batch, put, require, split, usage, verdict
from recovery_kit import wait_well
from runbook_kit import BACKUP, command, place, restore, url, workspace_ranges

KEYS = [f"hold-{i}" for i in range(40)]
KEPT, LOST = (0, 1, 2), (2, 3, 4)

nodes = Fleet("--lanes=1")
nodes.found(range(5))
put("w", 10_000)
split("w", 2, pin=True)
wait_well(range(5))
answers = batch("reserve", "w", KEYS, amounts={"t": 10}, ttl_ms=3_600_000)
require(all(answer["status"] == "allowed" for answer in answers), "no holds")
require(command("backup", BACKUP, "--url", url(0)).returncode == 0, "no backup")
if not CONTROL:
    split("w", 4, pin=True)
ranges = len(workspace_ranges("w", 0))
require(place("w", [KEPT] * (ranges - 1) + [LOST]), "the ranges were not placed")
nodes.kill(*LOST)
done = command("backup", BACKUP, "--salvage", "--url", url(0, 1), "--json")
require(done.returncode == 0, f"the salvage failed: {done.stderr}")
say(collections.Counter(it["source"] for it in json.loads(done.stdout)["backup"]["salvaged"]))
nodes.kill(0, 1)

answer = restore(nodes, 5, "--accept-guesses")
commits = collections.Counter(it["status"] for it in batch("commit", "w", KEYS, node=5))
verdict(
    f"the commits got {dict(commits)}, and {usage('w', node=5)['used']} of 400 is billed; "
    f"the restore counted {answer['lost_holds']} lost holds",
    commits["committed"] != len(KEYS),
)
