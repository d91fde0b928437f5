"""Builds an earlier release from the repository's history."""

import fcntl
import subprocess
from pathlib import Path

from harness import require


def launcher_of(version, commit):
    folder = Path(".tallyhall/known-issues", version).absolute()
    folder.mkdir(parents=True, exist_ok=True)
    launcher = folder / "tallyhall"
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not launcher.exists():
            sources = subprocess.run(["git", "archive", commit], capture_output=True)
            require(sources.returncode == 0, f"there is no history to build {version} from")
            subprocess.run(["tar", "-xf", "-", "-C", folder], input=sources.stdout, check=True)
        require(subprocess.run([launcher, "--version"]).returncode == 0, f"{version} was not built")
    return launcher
