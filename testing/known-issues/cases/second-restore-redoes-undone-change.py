"""A limit of 50,000 is put at 5 by mistake. The operator undoes that by the runbook: `restore
--before TIME --work` into a new cluster. Two hours later that cluster is backed up, allows
20,000, and is lost. It is restored with the callers' whole logs, which docs/backup.md says may
reach back before the backup.

The result must read as the lost cluster did. A line from two hours before the backup must not be
made again. CONTROL=1: the log of changes has no `version`, which is optional.
"""

import json
import os
import shutil
import time
from datetime import UTC, datetime

from harness import SCRATCH, URL, Nodes, charge, end, require, settle, tallyhall, usage, verdict

WORK, CHANGES, PATH, ahead = (
    SCRATCH / "work.jsonl",
    SCRATCH / "changes.jsonl",
    "/v1/workspaces/acme/limits/t",
    0,
)


def now():
    return datetime.fromtimestamp(time.time() + ahead, UTC).isoformat(timespec="milliseconds")


def log(file, **line):
    with open(file, "a") as out:
        print(json.dumps({"workspace": "acme", **line}), file=out)


def change(size):
    answer = settle("PUT", PATH, {"limit": size, "period": "lifetime"})
    require(answer["status"] == "ok", f"the PUT failed: {answer}")
    version = {} if os.environ.get("CONTROL") == "1" else {"version": answer["version"]}
    log(CHANGES, op="put", name="t", time=now(), limit=size, period="lifetime", **version)


def spend(key, amount):
    answer = charge("acme", key, amount)
    require(answer["status"] == "allowed", f"the charge failed: {answer}")
    log(WORK, op="charge", key=key, amounts={"t": amount}, time=answer["decided_at"])


def run(*words):
    done = tallyhall(*words, "--url", URL)
    require(done.returncode == 0, f"{words[0]} failed: {done.stderr}")
    return done.stdout.strip()


def new_cluster():
    end(nodes.process[0])
    shutil.rmtree(nodes.data(0))
    nodes.start_all()
    nodes.set_clocks(now())


def state():
    return {
        "size": settle("GET", PATH)["limit"],
        **{field: usage("acme")[field] for field in ("limit", "used", "overage")},
    }


nodes = Nodes(flags=("--testing", "--max-clock-jump-hours=3")).start_all()
change(50_000)
spend("first", 1_000)
run("backup", SCRATCH / "first")
time.sleep(1)
mistake_at = now()
change(5)
new_cluster()
run("restore", SCRATCH / "first", "--before", mistake_at, "--work", WORK)
ahead = 7_200
nodes.set_clocks(now())
run("backup", SCRATCH / "second")
spend("second", 20_000)
before = state()
new_cluster()
print(run("restore", SCRATCH / "second", "--work", WORK, "--changes", CHANGES))
after, next_charge = state(), charge("acme", "next", 1_000)["status"]
verdict(
    f"the lost cluster: {before}; restored: {after}; one more charge: {next_charge}",
    before != after,
)
