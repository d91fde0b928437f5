"""Right: after `tallyhall adopt NAME --data DIR` (docs/operations.md, "Move to new addresses"), the
node starts on that folder. Under deploy/tallyhall.service the folder belongs to a dynamic user and
lies where only root can reach it, so the command is run with sudo. systemd changes no owner inside a
state folder that itself has the right one.

The script needs root, to play both users. CONTROL=1 adopts as the node's own user.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness import (
    PORT,
    SCRATCH,
    charge,
    eventually,
    init,
    is_healthy,
    put,
    require,
    spawn,
    verdict,
)
from operator_kit import JAVA
from trial_kit import CONTROL

require(os.geteuid() == 0, "run this as root")
USER = {"user": 65534, "group": 65534, "extra_groups": []}
builds = (path for path in Path(".tallyhall/builds").iterdir() if (path / "bin").is_dir())
build = max(builds, key=lambda path: path.stat().st_mtime)
for part in ("bin", "lib"):
    shutil.copytree(build / part, SCRATCH / "opt" / part)
subprocess.run(["chmod", "-R", "a+rX", SCRATCH], check=True)
installed, data = SCRATCH / "opt/bin/tallyhall", SCRATCH / "data"
data.mkdir()
os.chown(data, 65534, 65534)
environment = {
    **os.environ,
    "TALLYHALL_JAVA_OPTS": JAVA,
    "TALLYHALL_CLASS_ARCHIVE": "",
    "HOME": "/",
}


def start(peer):
    command = [installed, "node", "--name=node0", f"--data={data}", "--warm-up-seconds=0"]
    command += [
        f"--http=127.0.0.1:{PORT}",
        f"--binary=127.0.0.1:{PORT + 1}",
        f"--peer=127.0.0.1:{peer}",
    ]
    with open(SCRATCH / "log", "w") as log:
        return spawn(command, env=environment, cwd="/", stdout=log, stderr=log, **USER)


node = start(PORT + 2)
init("--single")
put("acme", 100)
require(charge("acme", "k")["status"] == "allowed", "the first charge failed")
node.terminate()
node.wait()

command = [installed, "adopt", "moved", "--data", data]
adopted = subprocess.run(command, env=environment, cwd="/", **(USER if CONTROL else {}))
if adopted.returncode != 0:
    require(not CONTROL, "adopt failed")
    verdict(
        "adopt refused another user's folder", any(f.stat().st_uid == 0 for f in data.iterdir())
    )
node = start(PORT + 3)
eventually(lambda: node.poll() is not None or is_healthy("ready"), 60)
roots = sorted(file.name for file in data.iterdir() if file.stat().st_uid == 0)
ready = is_healthy("ready")
print((SCRATCH / "log").read_text().splitlines()[-1].replace(str(SCRATCH), "")[:200])
verdict(
    f"the node is ready: {ready}; its exit code: {node.poll()}; files of root: {roots}", not ready
)
