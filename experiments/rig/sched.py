"""sched.py PID START SECONDS: every 5 s, in turn: nothing; idle-class spinners; a short slice for the node's own threads; both."""

import ctypes
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

pid, start, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
libc = ctypes.CDLL(None, use_errno=True)
time.sleep(max(0, start + 20 - time.time()))
spin = [
    subprocess.Popen(["chrt", "-i", "0", "taskset", "-c", str(c), "sh", "-c", "while :; do :; done"])
    for c in range(os.cpu_count())
]
for s in range(20, seconds, 5):
    time.sleep(max(0, start + s - time.time()))
    mode = s // 5 % 4
    for p in spin:
        p.send_signal(signal.SIGCONT if mode & 1 else signal.SIGSTOP)
    for t in Path(f"/proc/{pid}/task").glob("*"):
        try:
            if (t / "comm").read_text().startswith(("io", "decision", "log")):
                r = libc.syscall(
                    314, int(t.name), struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 100_000 if mode & 2 else 0, 0, 0), 0
                )
                if r:
                    print(s, ctypes.get_errno())
        except OSError:
            pass
time.sleep(5)
for p in spin:
    p.kill()
