"""One node of three has a disk with no byte free, and is restarted, so that it cannot write its
log. Then a second node crashes and is started again. Beside a full disk "the other replicas"
decide, and all three nodes run and answer. So every range must decide, at the latest after
`vouch`. CONTROL=1: 16 MB are free, which is as "full" by docs/sizing.md. Needs root, to mount a
small disk that only this script sees.
"""

import atexit
import os
import shutil
import subprocess
import sys
import time

from fleet import CONTROL, Fleet, audit, call, charge_all, limits, say, status, waits
from harness import SCRATCH, eventually, is_healthy, program, require, verdict

if "TALLYHALL_OWN_MOUNTS" not in os.environ:
    unshare = program("unshare", "util-linux")
    require(
        subprocess.run([unshare, "-m", "true"]).returncode == 0,
        "run this as root, with the right to mount",
    )
    SCRATCH.rmdir()
    os.execve(
        unshare,
        [unshare, "-m", sys.executable, __file__],
        {**os.environ, "TALLYHALL_OWN_MOUNTS": "1"},
    )

fleet = Fleet()
fleet.data(2).mkdir()
require(
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=330m", "tmpfs", fleet.data(2)]).returncode
    == 0,
    "no mount",
)
atexit.register(subprocess.run, ["umount", "-l", fleet.data(2)])
fleet.found(range(3))
limits()
acknowledged = charge_all("before")
ballast = fleet.data(2) / "ballast"


def fill():
    """Another program's file takes whatever is free."""
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={ballast}", "bs=1M", "oflag=append", "conv=notrunc"],
        stderr=subprocess.DEVNULL,
    )
    if CONTROL:
        os.truncate(ballast, ballast.stat().st_size - 16 * 2**20)
    say("free bytes:", shutil.disk_usage(ballast).free)


fill()
time.sleep(5)
say("while it runs:", status().get("state"), status().get("full"))
code = None
for _turn in range(int(os.environ.get("RESTARTS", 1))):
    fleet.stop(2)
    fill()
    fleet.start(2)
    eventually(lambda: fleet.process[2].poll() is not None or is_healthy("live", 2), 40)
    time.sleep(3)
    code = fleet.process[2].poll()
    say("after a clean restart, its exit code:", code, fleet.log(2)[-1:])
    if code is not None:
        break
fleet.kill(1)
fleet.start(1)
fleet.wait_live(1)
time.sleep(15)
say("after node1's crash and restart:", dict(waits()), fleet.log(1, "No leader")[-1:])
say("vouch:", call("POST", "/v1/admin/vouch", {"node": "node1"}).get("message", "")[:90])
decided = len(charge_all("after", 0, 30))
ballast.unlink()
if code is not None:
    fleet.start(2)
say(
    "with room again it is ready:",
    fleet.ready(2, 40),
    fleet.log(2, "amaged")[:2],
    dict(audit(acknowledged)),
)
verdict(
    f"the full node's exit code: {code}; workspaces that decide on the two others: {decided} of 24",
    code is not None or decided < 24,
)
