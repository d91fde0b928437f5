"""Right: a hold that was acknowledged before a backup began, and that nobody has ended, is open after a restore, and its commit is billed (BK1, BK17).

Four split workspaces are at their limits. In each, 20 long jobs hold room for an hour, and nobody touches them. While the backup runs,
one user releases older holds, and another user's charges take their room. The first user lies in the workspace's home range, and the second does not.
Nothing else happens: no fault, change or log. The backup is restored, and the long jobs commit.
CONTROL=1 releases the same holds, and leaves their room unused.
"""

import collections
import os
import shutil
import threading

from harness import (
    SCRATCH,
    URL,
    Nodes,
    at_once,
    batch,
    eventually,
    is_healthy,
    put,
    require,
    settle,
    split,
    tallyhall,
    verdict,
)

CONTROL = os.environ.get("CONTROL") == "1"
WORKSPACES, OLDER, STEP = [f"w{i}" for i in range(4)], 10000, 6
JOBS, TEN = [f"job-{i}" for i in range(20)], {"t": 10}
nodes = Nodes(3, ("--warm-up-seconds=0",)).start_all()


def surely(op, workspace, keys, status, **fields):
    for _ in range(100):
        answers = batch(op, workspace, keys, **fields)
        keys = [
            key for key, answer in zip(keys, answers, strict=False) if answer["status"] != status
        ]
        if not keys:
            return
    require(False, f"{op} in {workspace}: {answers[:3]}")


def keys_of(user, kind, numbers):
    return [f"~for-k7q2xw9z/{user}/{kind}-{i}" for i in numbers]


def find_users(workspace):
    """One that lies in the home range, and one that does not. Home's own figures show whose charge it has counted."""
    put(workspace, 1000, name="probe")
    found, before = {}, 0
    for user in (f"user-{i}" for i in range(60)):
        surely(
            "charge",
            workspace,
            keys_of(user, "probe", [0]),
            "allowed",
            amounts={"probe": 1},
            subject=user,
        )
        home = settle("GET", f"/v1/workspaces/{workspace}/allotments")["allotments"]
        used = next(share["used"] for share in home if share["name"] == "probe")
        found[used > before], before = user, used
        if len(found) == 2:
            return found[True], found[False]
    require(False, "all users lie in one range")


users = {}
for workspace in WORKSPACES:
    put(workspace, 10 * (OLDER + len(JOBS)))
    split(workspace, 2, pin=True)
    first_user, _ = users[workspace] = find_users(workspace)
    for first in range(0, OLDER, 1000):
        keys = keys_of(first_user, "older", range(first, first + 1000))
        surely(
            "reserve", workspace, keys, "allowed", amounts=TEN, ttl_ms=3_600_000, subject=first_user
        )
    surely("reserve", workspace, JOBS, "allowed", amounts=TEN, ttl_ms=3_600_000)

backed_up = threading.Event()


def work(workspace):
    for first in range(0, OLDER, STEP):
        if backed_up.is_set():
            return True
        numbers = range(first, first + STEP)
        first_user, second_user = users[workspace]
        surely("release", workspace, keys_of(first_user, "older", numbers), "released")
        amounts = {"t": 0} if CONTROL else TEN
        surely(
            "charge",
            workspace,
            keys_of(second_user, "charge", numbers),
            "allowed",
            amounts=amounts,
            subject=second_user,
        )
        backed_up.wait(0.005)
    return False


lasted = []
callers = threading.Thread(target=lambda: lasted.extend(at_once(work, WORKSPACES, len(WORKSPACES))))
callers.start()
done = tallyhall("backup", SCRATCH / "backup", "--url", URL)
backed_up.set()
callers.join()
require(done.returncode == 0, f"the backup failed: {done.stderr}")
require(lasted and all(lasted), "the older holds ran out before the backup ended")
for workspace in WORKSPACES:
    states = {answer.get("hold") for answer in batch("lookup", workspace, JOBS)}
    require(states == {"open"}, f"after the backup, the long jobs' holds are {states}")

for i in range(3):
    nodes.process[i].kill()
    nodes.process[i].wait()
    shutil.rmtree(nodes.data(i))
nodes.found_a_cluster = False
for i in range(3):
    nodes.start(i)
require(
    all(eventually(lambda: is_healthy("live", i), 90) for i in range(3)),
    "the new nodes did not start",
)
done = tallyhall("restore", SCRATCH / "backup", "--url", URL)
require(done.returncode == 0, f"the restore failed: {done.stdout} {done.stderr}")
print(
    "restore:",
    *[line for line in done.stdout.splitlines() if "hold" in line or "restored" in line],
    sep="\n  ",
)

commits = collections.Counter()
for workspace in WORKSPACES:
    mine = collections.Counter(answer["status"] for answer in batch("commit", workspace, JOBS))
    print(workspace, dict(mine))
    commits += mine
require(set(commits) <= {"committed", "expired"}, f"the commits got {commits}")
verdict(
    f"{commits['expired']} of {commits.total()} untouched holds had expired, and their work went unbilled",
    commits["expired"],
)
