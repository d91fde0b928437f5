"""`bill-log` must bill each line once, though it is killed and its log is rotated under load.

300,000 lines are written in pieces that end anywhere. The log is renamed, copied and truncated, and
gzipped, while the command runs with a heap of 64 MiB, is killed, and starts again. Once two of the
three nodes are killed too.
"""

import gzip
import json
import os
import random
import shutil
import subprocess
import time

from harness import LAUNCHER, PORT, SCRATCH, Cluster, end, put, require, spawn, usage, verdict

ROUNDS, LINES = 150, 2_000
LOG, STATE = SCRATCH / "access.log", SCRATCH / "state"
URLS = ",".join(f"http://127.0.0.1:{PORT + node}" for node in range(3))
COMMAND = [LAUNCHER, "bill-log", LOG, "--state", STATE, "--url", URLS]
SMALL_HEAP = os.environ | {"TALLYHALL_JAVA_OPTS": "-Xmx64m"}


def write(number):
    fields = {"time": f"{time.time():.3f}", "workspace": "acme", "amounts": {"t": "1"}}
    text = "".join(json.dumps({"id": f"{number}-{i}", **fields}) + "\n" for i in range(LINES))
    with LOG.open("a") as log:
        for start in range(0, len(text), 30_001):
            log.write(text[start : start + 30_001])
            log.flush()
            time.sleep(0.05)


def pack(file):
    with open(file, "rb") as plain, gzip.open(f"{file}.gz", "wb") as packed:
        shutil.copyfileobj(plain, packed)
    os.remove(file)


cluster = Cluster("500m", "--", "--warm-up-seconds=0")
put("acme", 10**9, "lifetime")
LOG.touch()
dice, follower = random.Random(1), spawn(COMMAND, env=SMALL_HEAP)
for number in range(ROUNDS):
    write(number)
    rotated, event = f"{LOG}.{number}", dice.randrange(12)
    if event in (0, 1):
        LOG.rename(rotated)
    elif event in (2, 3):
        shutil.copy(LOG, rotated)
        os.truncate(LOG, 0)
    elif event == 4:
        require(follower.poll() is None, "the command ended by itself")
        end(follower)
        follower = spawn(COMMAND, env=SMALL_HEAP)
    if event in (1, 3):
        pack(rotated)
    if number == 60:
        cluster.kill(1, 2)
    elif number == 90:
        cluster.start(1, 2)
require(follower.poll() is None, "the command ended by itself")
end(follower)
last = subprocess.run([*COMMAND, "--once"], env=SMALL_HEAP)
billed, has_rejected = usage("acme")["used"], (STATE / "rejected.jsonl").exists()
verdict(
    f"{billed} of {ROUNDS * LINES} lines are billed, and {'some' if has_rejected else 'none'} named",
    billed != ROUNDS * LINES or has_rejected or last.returncode != 0,
)
