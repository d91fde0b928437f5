"""A workspace is split while `restore --work` loads its keys. The logged work has used up its
limit.

Right: the restored workspace denies every new charge, and reads as the old cluster did, with no
overage. Callers resend the `busy` that a restoring cluster gives. CASE=after holds them back
until the command has ended (it passed). CASE=holds splits before the restore; the backup has
holds on the whole limit, which were released before the work. CONTROL=1 makes the split before
the restore begins, and has no holds.
"""

import collections
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request

from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    Nodes,
    at_once,
    batch,
    call,
    charge,
    end,
    eventually,
    put,
    require,
    settle,
    spawn,
    split,
    tallyhall,
    usage,
    verdict,
    work_log,
)

CONTROL, RESENDING, LIMIT = os.environ.get("CONTROL"), os.environ.get("CASE") != "after", 100_000
WAYS = int(os.environ.get("WAYS", 8))
HOLDS = os.environ.get("CASE") == "holds" and not CONTROL
nodes = Nodes(3, ("--warm-up-seconds=0",)).start_all()
put("quill", LIMIT)
put("quill", 10**9, name="other")
for i in range(100):  # Keys on another meter, so that loading takes a moment.
    batch("charge", "quill", [f"f{i}-{j}" for j in range(1000)], amounts={"other": 1})
holds = [f"h{i}" for i in range(100 if HOLDS else 0)]
holds and batch("reserve", "quill", holds, amounts={"t": LIMIT // 100}, ttl_ms=8000)
require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
holds and batch("release", "quill", holds)
work = {f"w{i}": charge("quill", f"w{i}", LIMIT // 100) for i in range(100)}
require(all(a["status"] == "allowed" for a in work.values()), "the work was not allowed")
require(charge("quill", "one-more", 1)["status"] == "denied", "the old cluster has room")


def figures():
    row = usage("quill")
    return {k: row.get(k, 0) for k in ("limit", "used", "overage", "remaining")}


def has_limits():
    text = urllib.request.urlopen(URL + "/metrics", timeout=5).read().decode()
    return any(float(n) > 0 for n in re.findall(r'state_items\{kind="limits?"\} (\S+)', text))


old = figures()
for i in range(nodes.count):
    end(nodes.process[i])
    shutil.rmtree(nodes.data(i))
nodes.start_all()
if CONTROL or HOLDS:
    split("quill", WAYS)
words = [
    "restore",
    SCRATCH / "backup",
    "--work",
    work_log("quill", work, LIMIT // 100),
    "--url",
    URL,
]
restore = spawn([LAUNCHER, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
require(eventually(has_limits, 90), "the restore loaded nothing")
if not CONTROL and not HOLDS:
    restore.send_signal(signal.SIGSTOP)  # Stands for a restore that takes longer than a split.
    require(
        call("GET", "/v1/admin/status").get("state") == "restoring", "the restore ended too soon"
    )
    split("quill", WAYS)
    restore.send_signal(signal.SIGCONT)
if not RESENDING:
    restore.wait()
answers = at_once(
    lambda i: charge("quill", f"new{i}", 50, node=i % nodes.count, seconds=90)["status"],
    range(100),
    50,
)
print(restore.communicate()[0].strip())
require(restore.returncode == 0, "the restore failed")
time.sleep(2)
new = figures()
print("its ranges:", len(settle("GET", "/v1/admin/ranges?workspace=quill")["ranges"]))
told = dict(collections.Counter(answers))
verdict(
    f"old cluster {old}; 100 new charges of 50 got {told}; restored cluster {new}",
    "allowed" in told or new != old,
)
