"""Right: a node starts on a disk that is full (server/bounds.md: "It also starts on such a disk"; BD2).

It must, since only a running node frees its expired keys. But every start makes a new log file, and
ends if that is refused. A full XFS refuses new files, and so does any disk that is out of inodes,
which is what this script uses. With XFS=1 it fills an XFS on a loop device, which needs root and mkfs.xfs.

CONTROL=1 leaves no byte free either, but lets files be made. Uses PORT to PORT + 29.
"""

import os
import sys

from full_kit import leave_free, own_mounts, small_disk

XFS = os.environ.get("XFS") == "1"
if XFS and "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"}
    )
own_mounts()

import atexit
import contextlib
import shutil
import subprocess

from core_kit import charge_thousands
from fleet import CONTROL, Fleet, say
from harness import SCRATCH, eventually, is_healthy, program, put, require, verdict

fleet = Fleet("--lanes=1")
disk = SCRATCH / "disk"
if XFS:
    disk.mkdir()
    with open(SCRATCH / "image", "wb") as image:
        image.truncate(500 << 20)
    made = subprocess.run([program("mkfs.xfs", "xfsprogs"), "-q", SCRATCH / "image"])
    mounted = subprocess.run(["mount", "-o", "loop", SCRATCH / "image", disk])
    require(made.returncode == mounted.returncode == 0, "no XFS")
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
else:
    small_disk(disk, 500, ",nr_inodes=200")
for node in range(3):
    fleet.start(node, seeds=[0, 1, 2], founders=3, **({"data": disk / "data"} if node == 2 else {}))
fleet.wait_ready(0, 1, 2)
put("acme", 10**9)
charge_thousands(["acme"], "k", 20)
fleet.kill(2)

if XFS:
    with open(disk / "other", "wb", buffering=0) as other:
        for size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while shutil.disk_usage(disk).free > (10 << 20 if CONTROL else -1):
                    other.write(bytes(size))
else:
    with contextlib.suppress(OSError):
        for number in range(0 if CONTROL else 200):
            (disk / f"other-{number}").touch()
    leave_free(disk, 0)
say(f"node2's disk has {shutil.disk_usage(disk).free} bytes free")

fleet.start(2)
eventually(lambda: fleet.process[2].poll() is not None or is_healthy("live", 2), 40)
eventually(lambda: fleet.process[2].poll() is not None, 5)
ended = fleet.process[2].poll()
verdict(
    "node2 runs" if ended is None else f"node2 ended with {ended}: {fleet.log(2)[-1]}",
    ended is not None,
)
