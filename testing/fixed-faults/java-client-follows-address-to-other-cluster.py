"""As calls-forwarded-to-other-cluster.py, for the Java client, whose only seed is node0. node2 is
replaced by the runbook, and its machine is then used to try out a restore, as a new cluster of one
on the usual ports. Every charge that the client is allowed must be in the live cluster, and a
resent key must replay. CONTROL=1: the trial has other ports. Uses 30 ports.
"""

import collections
import os
import subprocess
import time
from pathlib import Path

from fleet import CONTROL, WORKSPACES, Fleet, call, charge_all, limits, say, status
from harness import PORT, SCRATCH, at_once, require, settle, spawn, tallyhall, verdict

SOURCE = """
import io.tallyhall.api.*;
import io.tallyhall.client.*;

class Caller {
  public static void main(String[] arguments) {
    var client = TallyhallClient.connect(arguments[0]);
    for (var in = new java.util.Scanner(System.in); in.hasNext(); ) {
      String workspace = in.next(), key = in.next();
      Answer answer = client.charge(workspace, key, Amounts.of("t", in.nextLong())).answer();
      System.out.println(answer instanceof Answer.Allowed allowed ? "allowed " + allowed.replayed() : answer.status() + " -");
    }
  }
}"""


def run(*words, node=0):
    done = tallyhall(*words, f"--url=http://127.0.0.1:{PORT + node}")
    require(done.returncode == 0, f"{words[0]} failed: {done.stdout[-300:]} {done.stderr[-300:]}")


def java_charges(key, amount=1):
    answers = {}
    for workspace in WORKSPACES:
        print(workspace, key, amount, file=caller.stdin, flush=True)
        answers[workspace, key] = caller.stdout.readline().strip()
    require(all(answers.values()), "the Java caller ended")
    return answers


fleet = Fleet()
fleet.found(range(3))
limits(size=1000)
(SCRATCH / "Caller.java").write_text(SOURCE)
jars = os.pathsep.join(
    map(str, max(Path(".tallyhall/builds").glob("*/lib"), key=os.path.getmtime).rglob("*.jar"))
)
command = [
    Path(os.environ["JAVA_HOME"], "bin/java"),
    "-Xmx200m",
    "--enable-native-access=ALL-UNNAMED",
    "-cp",
    jars,
    SCRATCH / "Caller.java",
    f"127.0.0.1:{PORT + 10}",
]
caller = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
require(set(java_charges("hello").values()) == {"allowed false"}, "the charges failed")
run("backup", SCRATCH / "backup")
fleet.start(3, seeds=[0, 1])
fleet.wait_ready(3)
run("drain", "node2", "--wait")
fleet.stop(2)
run("remove", "node2")
require(len(charge_all("job", 3, amount=600)) == 24, "the charges failed")

trial = 4 if CONTROL else 2
fleet.start(trial, name="trial", data=SCRATCH / "trial", seeds=None)
fleet.wait_live(trial)
run("restore", SCRATCH / "backup", "--single", node=trial)
fleet.wait_ready(trial)
say(
    "the live cluster:",
    status().get("state"),
    [node["name"] for node in call("GET", "/v1/admin/nodes")["nodes"]],
)
again = collections.Counter(java_charges("job", 600).values())
allowed = []
for n in range(10):
    allowed += [
        key for key, answer in java_charges(f"k{n}").items() if answer.startswith("allowed")
    ]
    time.sleep(1)
fleet.kill(trial)


def look(key):
    return settle("POST", "/v1/lookup", {"workspace": key[0], "key": key[1]}, 3)["status"]


gone = [
    key for key, found in zip(allowed, at_once(look, allowed, 8), strict=False) if found != "found"
]
verdict(
    f"resent keys (status, replayed): {dict(again)}; of {len(allowed)} allowed charges, not in the live cluster: {len(gone)} "
    f"({sum(key == 'k9' for _, key in gone)} of the last 24)",
    gone or again["allowed true"] < 24,
)
