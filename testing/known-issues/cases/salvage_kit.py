"""A salvage in which a split workspace's home comes from the earlier backup, and its other range from a survivor.

Four nodes run in slots 0 to 3, of which node0 survives. The restored node is in slot 4. Uses 15 ports from PORT.
"""

import json
import os

os.environ["SLOTS"] = "5"

from harness import call, require, settle, split, tallyhall
from operator_kit import BACKUP, CONTROL, kill, must, url

RESTORED = 4


def ranges(workspace):
    return settle("GET", f"/v1/admin/ranges?workspace={workspace}")["ranges"]


def split_in_two(books, workspace):
    """Returns a subject whose keys lie outside the home range. Finding it bills a few units on the meter `probe`."""
    books.put(workspace, "probe", 1000, "lifetime")
    split(workspace, 2, pin=True)
    for i in range(40):
        books.decide("charge", workspace, f"probe{i}", {"probe": 1}, subject=f"user{i}")
        home = must("GET", f"/v1/workspaces/{workspace}/allotments")["allotments"]
        if sum(row["used"] for row in home if row["name"] == "probe") == i:
            return f"user{i}"
    require(False, "every subject lies at home")


def place(*workspaces):
    """node0 gets each workspace's second range, and its home only in the control."""
    for _ in range(10):
        moved = False
        for workspace in workspaces:
            for found, wanted in zip(ranges(workspace), (CONTROL, True), strict=False):
                if ("node0" in found["replicas"]) != wanted:
                    spare = next(
                        (f"node{i}" for i in range(4) if f"node{i}" not in found["replicas"]),
                        "node1",
                    )
                    source = found["replicas"][0] if wanted else "node0"
                    call(
                        "POST",
                        "/v1/admin/move",
                        {"range": found["id"], "from": source, "to": spare},
                        timeout=60,
                    )
                    moved = True
        if not moved:
            return
    require(False, "the ranges did not stay in place")


def salvage_and_restore(books):
    """Destroys three nodes. Returns the workspaces that the restore names as undetermined or unsure."""
    kill(1, 2, 3)
    done = tallyhall("backup", BACKUP, "--salvage", "--url", url(0))
    require(done.returncode == 0, f"the salvage failed: {done.stderr}")
    done = books.restore("--accept-guesses", slots=(RESTORED,))
    require(done.returncode == 0, f"the restore failed: {done.stderr}")
    result = json.loads(done.stdout)
    return {
        row["workspace"]: row.get("missing", "unsure")
        for row in result["undetermined"] + result["unsure_usage"]
    }
