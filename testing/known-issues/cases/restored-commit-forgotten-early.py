"""A hold is reserved, backed up, and committed 23 hours later. The cluster is lost and restored
with `--work`, whose line has the reserve's `decided_at`, as docs/backup.md asks. Right: 7 hours
after the commit its key still replays.

The old node's clock starts 30 hours back, and the new one's is never touched. A node forgets
nothing in its first 10 minutes, so this takes 11. CONTROL=1 takes the backup after the commit.
"""

import json
import os
import shutil
import time

from harness import SCRATCH, URL, Nodes, put, require, settle, tallyhall, usage, verdict

CONTROL, HOUR = os.environ.get("CONTROL") == "1", 3_600_000
JOB = {"workspace": "w", "key": "job", "amounts": {"t": 700}}


def clock(hours):
    require(
        settle("POST", "/v1/testing/skew", {"ms": hours * HOUR})["status"] == "ok",
        "the clock was not set",
    )
    time.sleep(2)


def run(*words):
    done = tallyhall(*words, f"--url={URL}")
    require(done.returncode == 0, f"{words[0]} failed: {done.stdout} {done.stderr}")


nodes = Nodes(
    flags=("--testing", "--warm-up-seconds=0", "--max-clock-jump-hours=100"),
    java_options="-Xmx200m -XX:TieredStopAtLevel=1",
)
nodes.start_all()
clock(-30)
put("w", 10_000, "lifetime")
reserved = settle("POST", "/v1/reserve", {**JOB, "ttl_ms": 24 * HOUR})
if not CONTROL:
    run("backup", SCRATCH / "backup")
clock(-7)
require(settle("POST", "/v1/commit", JOB)["status"] == "committed", "the hold was not committed")
if CONTROL:
    run("backup", SCRATCH / "backup")
nodes.stop(0)
shutil.rmtree(nodes.data(0))

nodes.start_all()
started = time.time()
(SCRATCH / "work.jsonl").write_text(
    json.dumps({**JOB, "op": "commit", "time": reserved["decided_at"]}) + "\n"
)
run("restore", SCRATCH / "backup", "--work", SCRATCH / "work.jsonl")
run(
    "backup", SCRATCH / "new-backup"
)  # Step 6 of the manual. It also moves the keys into files, which is where they expire.
print("after the restore:", settle("POST", "/v1/commit", JOB), "used", usage("w")["used"])
require(usage("w")["used"] == 700, "the work was not restored")

time.sleep(started + 630 - time.time())
commit = settle("POST", "/v1/commit", JOB)
print("7 hours after the commit, its resend:", commit)
print(
    "the whole job resent:",
    settle("POST", "/v1/reserve", {**JOB, "ttl_ms": 24 * HOUR}),
    settle("POST", "/v1/commit", JOB),
)
used = usage("w")["used"]
verdict(
    f"the commit's resend got {commit['status']}; one job of 700 is billed as {used}",
    used != 700 or commit["status"] != "committed",
)
