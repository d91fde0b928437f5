"""node2 is replaced by the runbook: drained, stopped and removed. Its machine is then used to try
out a restore, as a new cluster of one on the usual ports. Callers use only node0 of the live
cluster, where nothing is faulty. Every charge that node0 acknowledges must be in the live cluster,
a resent key must replay, and limits must hold. CONTROL=1: the trial has other ports. RESTORE=0: the
trial cluster is left empty. SECURE=1: both clusters have the same credentials.
"""

import os
import time

from fleet import CONTROL, SCHEME, Fleet, audit, call, charge_all, limits, say, status
from harness import PORT, SCRATCH, require, tallyhall, verdict


def run(*words, node=0):
    done = tallyhall(*words, f"--url={SCHEME}://127.0.0.1:{PORT + node}")
    require(done.returncode == 0, f"{words[0]} failed: {done.stdout[-300:]} {done.stderr[-300:]}")


fleet = Fleet()
fleet.found(range(3))
limits(size=1000)
require(len(charge_all("hello")) == 24, "the charges failed")
run("backup", SCRATCH / "backup")
fleet.start(3, seeds=[0, 1])
fleet.wait_ready(3)
run("drain", "node2", "--wait")
fleet.stop(2)
run("remove", "node2")
first = charge_all("job", 3, amount=600)
require(len(first) == 24, "the charges failed")

trial = 4 if CONTROL else 2
fleet.start(trial, name="trial", data=SCRATCH / "trial", seeds=None)
fleet.wait_live(trial)
if os.environ.get("RESTORE") != "0":
    run("restore", SCRATCH / "backup", "--single", node=trial)
else:
    run("init", "--single", node=trial)
fleet.wait_ready(trial)
say(
    "the live cluster:",
    status().get("state"),
    [node["name"] for node in call("GET", "/v1/admin/nodes")["nodes"]],
)
again = charge_all("job", 0, amount=600)
twice = sum(first[key] != at for key, at in again.items())
acknowledged = {}
for n in range(20):
    acknowledged |= charge_all(f"k{n}", 0)
    time.sleep(1)
say(
    "20 s later, of the last 24 charges, the trial cluster has:",
    audit({k: at for k, at in acknowledged.items() if k[1] == "k19"}, trial)["kept"],
)
fleet.kill(trial)
found = audit(acknowledged, 3)
refused = 24 - len(again)
verdict(
    f"keys decided twice: {twice} of 24; refused: {refused}; charges acknowledged by node0: {dict(found)}",
    twice or refused or found["gone"],
)
