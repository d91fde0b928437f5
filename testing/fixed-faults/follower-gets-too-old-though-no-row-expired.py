"""`feed --to` must go on after a kill and an outage, as long as its rows are kept (GW16).

A new cluster has 12,000 rows, all made just now. The follower is killed after its first file, and is
run again 17 hours later, when keys are still remembered for 7 more. With CONTROL=1 it is 3 hours later.
"""

import time

from edge_kit import CONTROL, SMALL_HEAP, one_node
from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    batch,
    end,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    spawn,
    tallyhall,
    verdict,
)

ROWS, FOLDER = 12_000, SCRATCH / "rows"


def stored(folder):
    return sum(file.read_text().count("\n") for file in folder.glob("*.jsonl"))


one_node("--max-clock-jump-hours=48")
put("acme", 10**9, "lifetime")
require(settle("PUT", "/v1/workspaces/acme", {"itemise": True})["status"] == "ok", "no itemising")
for first in range(0, ROWS, 500):
    keys = [str(i) for i in range(first, first + 500)]
    while any(it["status"] != "allowed" for it in batch("charge", "acme", keys, amounts={"t": 1})):
        time.sleep(0.1)
time.sleep(1)
follower = spawn([LAUNCHER, "feed", "--to", FOLDER, "--url", URL], env=SMALL_HEAP)
require(eventually(lambda: stored(FOLDER), 30), "no file was written")
end(follower)
require(stored(FOLDER) < ROWS, "the follower had caught up")

ahead = {"ms": (3 if CONTROL else 17) * 3_600_000}
require(settle("POST", "/v1/testing/skew", ahead)["status"] == "ok", "no skew")
time.sleep(3)
require(eventually(lambda: is_healthy("ready"), 60), "the node is not ready")
again = tallyhall("feed", "--to", FOLDER, "--url", URL, "--once")
print(again.stdout.strip(), again.stderr.strip())
tallyhall("feed", "--to", SCRATCH / "fresh", "--url", URL, "--once")
require(stored(SCRATCH / "fresh") == ROWS, "the cluster has not kept every row")
verdict(
    f"the follower exits {again.returncode} with {stored(FOLDER)} of {ROWS} rows, which are all kept",
    stored(FOLDER) != ROWS,
)
