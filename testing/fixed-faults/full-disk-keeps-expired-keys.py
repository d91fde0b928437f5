"""A node whose disk filled with its own key records must go on once those keys have expired.

One node of three has a small disk, with nothing else on it. Charges fill it, and then 30 hours pass
twice, by leaps of all clocks. That node must then have deleted the records, as the others do, and
the cluster must survive the loss of another node.
"""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import time

if "OWN_MOUNTS" not in os.environ:
    if not shutil.which("unshare") or subprocess.run(["unshare", "-rm", "true"]).returncode:
        print("cannot run: this needs `unshare -rm`, to mount a small file system of its own")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"}
    )
from harness import (
    LAUNCHER,
    URL,
    charge,
    end,
    eventually,
    is_healthy,
    put,
    require,
    spawn,
    verdict,
)

from clocks_kit import ClockedNodes

nodes = ClockedNodes(3, ("--lanes=1", "--max-clock-jump-hours=100"), java_options="-Xmx600m")
small = nodes.data(2)
small.mkdir()
require(
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "small", small]).returncode == 0,
    "no tmpfs",
)
atexit.register(subprocess.run, ["umount", "--lazy", small])
nodes.start_all()
put("w", 10**12)


def record_megabytes(i):
    listing = subprocess.run(
        ["du", "-cm", "/dev/null", *nodes.data(i).glob("records-*")], capture_output=True
    )
    return int(listing.stdout.split()[-2])


options = [
    "--duration=240",
    "--set=groups.hot.rate=130000",
    "--set=groups.hot.client.callers=2",
    "--allow-undecided",
]
load = spawn(
    [LAUNCHER, "bench", "workloads/variants/one-limit.json", f"--cluster={URL}", *options],
    env={**os.environ, "TALLYHALL_JAVA_OPTS": "-Xmx6g"},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
eventually(lambda: load.poll() is not None or shutil.disk_usage(small).free == 0, 300)
time.sleep(5)
end(load)
require(record_megabytes(2) > 10, "the load did not run")
print(
    f"the small disk has {record_megabytes(2)} MB of records and {shutil.disk_usage(small).free} bytes free"
)

# The last keys may reach a file only after the first leap, and a file ages from its making.
for _ in range(2):
    for process in nodes.process.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for i in range(3):
        nodes.leap(i, 30 * 3600)
    for process in nodes.process.values():
        process.send_signal(signal.SIGCONT)
    time.sleep(45)
require(
    eventually(lambda: time.sleep(2) or record_megabytes(0) + record_megabytes(1) < 5, 720),
    "no key expired",
)
eventually(lambda: record_megabytes(2) < 5, 30)
kept = record_megabytes(2)
print(
    f"the other nodes have deleted theirs; this one is {'' if is_healthy('ready', 2) else 'not '}ready"
)
end(nodes.process[1])
status = charge("w", "k", seconds=20)["status"]
figure = (
    f"{kept} MB of expired records were kept, and with one other node down a charge got {status}"
)
verdict(figure, kept >= 5 or status != "allowed")
