"""A single node of 0.6.0 in slot 0, and its upgrade."""

import subprocess

from harness import require
from operator_kit import process, start, url, wait
from release_kit import launcher_of

OLD = launcher_of("0.6.0", "b28e5efa")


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
