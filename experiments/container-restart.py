"""Restarts a node in fresh mount and process namespaces, as a container runtime does, beside a dead one.

Needs root, `unshare` and `setpriv`. Run it from the project's root; it uses PORT to PORT + 22.
Each start has an empty /dev/shm of its own, and runs as a user without a name.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, "testing/known-issues/cases")
from harness import PORT, charge, eventually, is_healthy, put

BUILD = max(Path(".tallyhall/builds").resolve().iterdir(), key=os.path.getmtime)
USER = 61234
PEERS = ",".join(f"127.0.0.1:{PORT + 20 + i}" for i in range(3))
INSIDE = """
mount --bind "$1" /mnt && mount -t tmpfs none /dev/shm && mount --bind "$2" /srv && mount --bind "$3" /opt
shift 3
exec setpriv --reuid=%d --regid=%d --clear-groups /opt/bin/tallyhall node --data /srv "$@"
""" % (USER, USER)


def start(i, data, notes, flags):
    for folder in (data / str(i), notes / str(i)):
        folder.mkdir(exist_ok=True)
        os.chown(folder, USER, USER)
    command = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command += ["sh", "-c", INSIDE, "sh", notes / str(i), data / str(i), BUILD, *flags]
    command += [f"--name=node{i}", f"--seeds={PEERS}", "--founders=3", "--warm-up-seconds=0"]
    command += [f"--{kind}=127.0.0.1:{PORT + 10 * n + i}" for n, kind in enumerate(("http", "binary", "peer"))]
    environment = os.environ | {"TALLYHALL_JAVA_OPTS": "-Xmx200m -XX:TieredStopAtLevel=1"}
    return subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def end(container, signal):
    inside = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()[0]
    os.kill(int(inside), signal)
    container.wait()


def trial(name, flags):
    data, notes = (Path(tempfile.mkdtemp(dir=where)) for where in (None, "/dev/shm"))
    nodes = [start(i, data, notes, flags) for i in range(3)]
    try:
        assert eventually(lambda: all(is_healthy("ready", i) for i in range(3)), 60)
        put("w", 100)
        time.sleep(2)
        end(nodes[2], 9)
        for signal in (15, 9):
            end(nodes[1], signal)
            began = time.time()
            nodes[1] = start(1, data, notes, flags)
            status = charge("w", f"after {signal}", seconds=30, timeout=3)["status"]
            print(f"{name}, signal {signal}: {status} after {time.time() - began:.1f} s", flush=True)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
        time.sleep(1)
        for folder in (data, notes):
            shutil.rmtree(folder)


trial("a folder of the host's tmpfs", ["--boot-notes=/mnt"])
trial("only its own /dev/shm", [])
