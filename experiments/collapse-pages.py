"""Gives a running node huge pages, for journal/cost-of-a-call.md. Needs Linux 6.1 and root.

Arguments: the node's process id, then `code`, `heap` or both.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

PAGE = 2 << 20
PROCESS_MADVISE = 440
MADV_COLLAPSE = 25
MARKS = {"code": " rwxp ", "heap": "java_heap"}

pid = int(sys.argv[1])
libc = ctypes.CDLL(None)
process = os.pidfd_open(pid)
began = time.time()
results: list[int] = []
for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
    if any(MARKS[name] in line for name in sys.argv[2:]):
        first, end = (int(address, 16) for address in line.split()[0].split("-"))
        for page in range(-(-first // PAGE) * PAGE, end - PAGE + 1, PAGE):
            span = (ctypes.c_ulong * 2)(page, PAGE)
            results.append(libc.syscall(PROCESS_MADVISE, process, span, 1, MADV_COLLAPSE, 0))
print(f"{len(results)} pages, {results.count(-1)} refused, in {time.time() - began:.1f} s")
