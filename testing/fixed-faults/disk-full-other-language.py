"""A full disk must not stop the node, whatever the language of the system's messages.

Needs root, to mount a small disk that only this script sees, and glibc's German locale and
messages.
"""

import collections
import os
import subprocess
import sys
import time

from harness import SCRATCH, Nodes, batch, end, program, put, require, verdict

if "OWN_MOUNTS" not in os.environ:
    unshare = program("unshare", "util-linux")
    require(
        subprocess.run([unshare, "-m", "true"]).returncode == 0,
        "run this as root, with the right to mount",
    )
    SCRATCH.rmdir()
    os.execve(unshare, [unshare, "-m", sys.executable, __file__], {**os.environ, "OWN_MOUNTS": "1"})

os.environ.pop("LANGUAGE", None)
ENGLISH, GERMAN = {"LC_ALL": "C.UTF-8"}, {"LC_ALL": "de_DE.UTF-8", "LOCPATH": str(SCRATCH)}
made = subprocess.run(
    [program("localedef", "libc-bin"), "-i", "de_DE", "-f", "UTF-8", SCRATCH / "de_DE.UTF-8"]
)
require(made.returncode == 0, "the locale de_DE is missing; install locales")
SAY_DISK_FULL = "import errno, locale, os; locale.setlocale(locale.LC_ALL, ''); print(os.strerror(errno.ENOSPC))"
said = subprocess.check_output([sys.executable, "-c", SAY_DISK_FULL], env={**os.environ, **GERMAN})
require(b"No space" not in said, "glibc's German messages are missing; install libc-l10n")


def stops_when_full(language):
    nodes.start_all(**language)
    put("acme", 10**9)
    keys = [str(n).ljust(250, "x") for n in range(500)]
    batch("reserve", "acme", keys, seconds=0, amounts={"t": 1})
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={nodes.data(0) / 'ballast'}", "bs=1M"],
        stderr=subprocess.DEVNULL,
    )
    seen = collections.Counter()
    for turn in range(600):
        seen[batch("extend", "acme", keys, seconds=0, ttl_ms=100_000 + turn)[0]["status"]] += 1
        if nodes.process[0].poll() is not None or seen.total() - seen["extended"] > 2:
            break
    time.sleep(2)
    code = nodes.process[0].poll()
    print(language["LC_ALL"], dict(seen), "exit code", code, nodes.errors(0)[-1:])
    return code is not None


nodes, stopped = Nodes(), 0
nodes.data(0).mkdir()
for language in (ENGLISH, GERMAN):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", nodes.data(0)], check=True)
    try:
        stopped += stops_when_full(language)
    finally:
        end(nodes.process[0])
        subprocess.run(["umount", nodes.data(0)])
verdict(f"nodes stopped by a full disk: {stopped}", stopped)
