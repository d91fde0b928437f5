"""After `tallyhall adopt`, the node starts on a volume that belongs to root and to the node's group.

Kubernetes makes such volumes for the chart's `fsGroup`. The folder is adopted once by the node's user
and once by root. The script needs root, to play both. With CONTROL=1 the folder is the node's own.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness import PORT, SCRATCH, eventually, init, is_healthy, require, spawn, verdict
from operator_kit import CONTROL, JAVA

require(os.geteuid() == 0, "run this as root")
NOBODY = 65534
USER = {"user": NOBODY, "group": NOBODY, "extra_groups": []}
builds = (path for path in Path(".tallyhall/builds").iterdir() if (path / "bin").is_dir())
build = max(builds, key=lambda path: path.stat().st_mtime)
for part in ("bin", "lib"):
    shutil.copytree(build / part, SCRATCH / "opt" / part)
subprocess.run(["chmod", "-R", "a+rX", SCRATCH], check=True)
installed, data = SCRATCH / "opt/bin/tallyhall", SCRATCH / "data"
data.mkdir()
os.chown(data, NOBODY if CONTROL else 0, NOBODY)
data.chmod(0o2775)
settings = {"TALLYHALL_JAVA_OPTS": JAVA, "TALLYHALL_CLASS_ARCHIVE": "", "HOME": "/"}
PLACE = {"env": os.environ | settings, "cwd": "/"}


def start(peer):
    command = [installed, "node", "--name=node0", f"--data={data}", "--warm-up-seconds=0"]
    command += [f"--http=127.0.0.1:{PORT}", f"--binary=127.0.0.1:{PORT + 1}"]
    return spawn([*command, f"--peer=127.0.0.1:{peer}"], stdout=subprocess.DEVNULL, **PLACE, **USER)


def works_after_adoption(name, peer, user):
    adopted = subprocess.run([installed, "adopt", name, "--data", data], **PLACE, **user)
    moved = start(peer)
    eventually(lambda: moved.poll() is not None or is_healthy("ready"), 60)
    is_ready = is_healthy("ready")
    moved.terminate()
    moved.wait()
    return adopted.returncode == 0 and is_ready


node = start(PORT + 2)
init("--single")
node.terminate()
node.wait()
as_user = works_after_adoption("first", PORT + 3, USER)
as_root = works_after_adoption("second", PORT + 4, {})
verdict(f"it works as the node's user: {as_user}; as root: {as_root}", not (as_user and as_root))
