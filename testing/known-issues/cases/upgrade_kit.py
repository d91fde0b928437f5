"""A single node of 0.6.0 in slot 0, and its upgrade."""

import fcntl
import subprocess
from pathlib import Path

from harness import require
from operator_kit import process, start, url, wait

OLD = Path(".tallyhall/known-issues/0.6.0/tallyhall").absolute()
OLD.parent.mkdir(parents=True, exist_ok=True)
with open(OLD.parent / "lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    if not OLD.exists():
        sources = subprocess.run(["git", "archive", "b28e5efa"], capture_output=True)
        require(sources.returncode == 0, "there is no history to build 0.6.0 from")
        subprocess.run(["tar", "-xf", "-", "-C", OLD.parent], input=sources.stdout, check=True)
    require(subprocess.run([OLD, "--version"]).returncode == 0, "0.6.0 was not built")


def old_command(*words):
    done = subprocess.run([OLD, *map(str, words), "--url", url(0)], capture_output=True, text=True)
    require(done.returncode == 0, f"{words[0]} failed: {done.stderr}")


def found_old():
    start(0, launcher=OLD)
    wait("live", 0)
    old_command("init", "--single")
    wait("ready", 0)


def upgrade():
    process[0].terminate()
    process[0].wait()
    start(0)
