"""An exception costs one call, one replica or one range, and never a node.

The nodes run with PlantedBug.java as an agent.
"""

import os
import subprocess
import urllib.request
from pathlib import Path

from harness import (
    PORT,
    SCRATCH,
    URL,
    Nodes,
    batch,
    call,
    charge,
    eventually,
    first_range,
    put,
    require,
    split,
    tallyhall,
    usage,
    verdict,
)

PLAIN = "-Xmx400m -XX:TieredStopAtLevel=1"
nodes = Nodes(3)


def build_agent():
    jars = max(Path(".tallyhall/builds").glob("*-*"), key=os.path.getmtime) / "checkout"
    tools, classes = Path(os.environ["JAVA_HOME"]) / "bin", SCRATCH / "agent"
    source = Path(__file__).with_name("PlantedBug.java")
    (SCRATCH / "manifest").write_text("Premain-Class: PlantedBug\n")
    for command in (
        [tools / "javac", "-proc:none", "-cp", f"{jars}/*", "-d", classes, source],
        [tools / "jar", "cfm", SCRATCH / "bug.jar", SCRATCH / "manifest", "-C", classes, "."],
    ):
        require(subprocess.run(command).returncode == 0, "the agent was not built")


def start(i, keys=None):
    agent = f" -javaagent:{SCRATCH / 'bug.jar'}={keys}" if keys else ""
    nodes.start(i, TALLYHALL_JAVA_OPTS=PLAIN + agent)


def kill(i):
    nodes.process[i].kill()
    nodes.process[i].wait()


def restart_all(keys):
    for i in range(3):
        kill(i)
        start(i, keys)
    nodes.wait_ready()


def holds_nothing(workspace):
    answer = call("GET", f"/v1/workspaces/{workspace}/usage")
    return answer["status"] == "ok" and answer["usage"][0]["held"] == 0


def expect(what, holds, seen=""):
    dead = [i for i in range(3) if nodes.process[i].poll() is not None]
    if dead or not holds:
        verdict(f"WRONG: {what}: {seen}; dead nodes: {dead}", True)
    print(f"ok: {what}")


def metric(name, i):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + i}/metrics") as page:
        lines = page.read().decode().splitlines()
    return [line for line in lines if line.startswith(f"tallyhall_{name}")]


def stopped():
    return [i for i in range(3) if metric("stopped_replica", i)]


def log_files():
    return {file.name for file in nodes.data(0).rglob("log-*")}


def others_are_served(key):
    return all(charge("other", f"{key}-{i}", node=i)["status"] == "allowed" for i in range(3))


build_agent()
start(0, "everywhere,on-one")
start(1, "everywhere")
start(2, "everywhere")
nodes.wait_ready()
put("victim", 100)
put("other", 10**9)
split("victim", 1, pin=True)
require(first_range("victim")["id"] != first_range("other")["id"], "the two share a range")
require(charge("victim", "before")["status"] == "allowed", "the first charge failed")

answer = charge("victim", "no-answer")
faults = [line for i in range(3) for line in metric("leader_faults_total", i)]
require(any(float(line.split()[1]) for line in faults), "the agent planted nothing")
expect("a call whose answer throws is replayed", answer.get("replayed"), answer)

nodes.lead(0, "victim")
answer = charge("victim", "on-one")
expect("a leader that alone throws is replaced", answer["status"] == "allowed", answer)
expect("and is rebuilt", eventually(lambda: not stopped(), 20), stopped())
require(any("has stopped here" in line for line in nodes.log(0)), "node0 never stopped")
expect("each was charged once", usage("victim")["used"] == 3, usage("victim"))

poison = {"workspace": "victim", "key": "everywhere", "amounts": {"t": 1}}
answer = call("POST", "/v1/charge", poison)
expect("the call that throws everywhere gets unknown", answer["status"] == "unknown", answer)
expect("its range stops", eventually(lambda: len(stopped()) == 3, 20), stopped())
answer = charge("victim", "later", seconds=0)
expect("a later call gets busy", answer["status"] == "busy", answer)
expect("other ranges go on", others_are_served("stopped"))
names = (str(first_range("victim")["id"]), "victim", "AssertionError: planted in apply")
line = metric("stopped_replica", 1)[0]
expect("a metric names the range, workspace and cause", all(name in line for name in names), line)
named = eventually(lambda: all(n in tallyhall("status", "--url", URL).stdout for n in names), 20)
status = tallyhall("status", "--url", URL).stdout
expect("so does status", named, status)
print(status)

before = log_files()
for first in range(0, 400_000, 1000):
    keys = [f"{k:0250}" for k in range(first, first + 1000)]
    batch("reserve", "other", keys, amounts={"t": 1}, ttl_ms=1000)
    if not before & log_files():
        break
expect("the shared log is still dropped", not before & log_files(), log_files())

restart_all("everywhere")
expect("restarted nodes stop only that range", len(stopped()) == 3 and others_are_served("again"))

done = tallyhall("backup", SCRATCH / "backup", "--url", URL)
said = done.stdout + done.stderr
expect("a backup names what it lacks", done.returncode == 0 and names[2] in said, said)
print(said)
done = tallyhall("restore", SCRATCH / "backup", "--check")
expect("it can be restored", done.returncode == 0, done.stdout + done.stderr)

kill(2)
start(2)
answer = charge("victim", "everywhere", seconds=90)
expect("one mended node goes on from the same entry", answer.get("replayed"), answer)
expect("the others are rebuilt from it", eventually(lambda: not stopped(), 30), stopped())
kill(2)
start(2)
expect("4 keys used 4", usage("victim")["used"] == 4, usage("victim"))

nodes.wait_ready()
require(charge("victim", "last")["status"] == "allowed", "the last charge failed")
require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
restart_all("unreadable")
expect(
    "an unreadable state stops only its range", len(stopped()) == 3 and others_are_served("read")
)
for folder, words in (("backup", "a later copy"), ("first", "only a mended one")):
    done = tallyhall("backup", SCRATCH / folder, "--url", URL)
    said = done.stdout + done.stderr
    expect(f"a backup beside it warns of {words}", done.returncode == 0 and words in said, said)
    print(said)
    done = tallyhall("restore", SCRATCH / folder, "--check")
    expect("a mended release reads it", done.returncode == 0, done.stdout + done.stderr)

restart_all("mended")
shared = first_range("unswept")["id"]
beside = [f"w{i}" for i in range(400) if first_range(f"w{i}")["id"] == shared]
require(len(beside) > 1, "no workspaces share a range")
for workspace in ("unswept", *beside):
    put(workspace, 100)
    batch("reserve", workspace, ["a", "b"], amounts={"t": 1}, ttl_ms=1000)
swept = eventually(lambda: all(holds_nothing(workspace) for workspace in beside), 20)
require(not holds_nothing("unswept"), "the agent let the holds be swept")
expect("holds that cannot be swept keep no other workspace's open", swept)

used = usage("victim")["used"]
verdict(f"no node ended, and 5 keys used {used}", used != 5)
