"""cores.py PID START SECONDS MODES: every 2 s, another way to keep the node's own threads to some cores."""
import os, sys, time
from pathlib import Path
pid, start, length, modes = map(int, sys.argv[1:])
def irqs() -> list[int]:
    return [sum(int(l.split()[1 + c]) for l in open("/proc/interrupts") if "virtio" in l) for c in range(4)]
time.sleep(max(0, start + 16 - time.time())); a = irqs(); time.sleep(2); b = irqs()
rate = [y - x for x, y in zip(a, b)]; order = sorted(range(4), key=rate.__getitem__)
print("irqs", rate)
tasks = {int(t.name): (t / "comm").read_text().strip() for t in Path(f"/proc/{pid}/task").glob("*")}
mine = tasks
for s in range(start + 20 + start % 2, start + length + 1, 2):
    time.sleep(max(0, s - time.time()))
    mode = s // 2 % modes
    for t, n in mine.items():
        if n.startswith("decision"):
            cores = order[:1] if mode in (1, 3, 4) else order
        elif n.startswith(("io-", "log-")):
            cores = order[1:] if mode in (1, 2, 3) else order
        else:
            cores = order[1:] if mode == 3 else order
        try: os.sched_setaffinity(t, cores)
        except OSError: pass
    print(s - start, mode, *(l.strip() for l in open("/proc/stat") if l.startswith("cpu")), sep="|", flush=True)
