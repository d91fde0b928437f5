"""Once keys expire as fast as they come, a store's memory outside the heap must stop growing.

`keybench soak` runs a node's record store through eight fast days, with the same index size from
the second on. What it then gains outside the heap must be less than that whole index. Seen with
glibc 2.36.
"""

import os
import re
import subprocess
from pathlib import Path

from harness import LAUNCHER, SCRATCH, prepare, require, spawn, verdict

prepare()
command = [
    LAUNCHER,
    "keybench",
    "soak",
    f"--in={SCRATCH}",
    "--days=8",
    "--day-seconds=20",
    "--rate=500000",
]
environment = {**os.environ, "TALLYHALL_JAVA_OPTS": "-Xmx1g"}
soak = spawn(command, env=environment, stdout=subprocess.PIPE, text=True)
samples = {}
for line in soak.stdout:
    if (found := re.match(r"hour +(\d+):.*memory +(\d+) MB", line)) and int(found[1]) in range(
        36, 181, 24
    ):
        # ZGC's heap is shared memory, so this is all that lies outside it.
        outside = (
            int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{soak.pid}/status").read_text())[1])
            // 1024
        )
        samples[int(found[1])] = outside, int(found[2])
        print(f"hour {found[1]}: index {found[2]} MB, resident outside the heap {outside} MB")
require(36 in samples and 180 in samples, "the soak did not finish")
gained, index = samples[180][0] - samples[36][0], samples[180][1]
verdict(f"in six steady days it gained {gained} MB, beside an index of {index} MB", gained > index)
