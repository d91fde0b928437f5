"""watch.py FOLDER UNIX_ZERO SECONDS NAME=PID...: samples those processes' threads every 20 ms, for explain.py.

With PERF=FROM,TO it also samples the stacks of the busy threads between those seconds, for stacks.py.
"""
import glob
import gzip
import os
import pickle
import re
import subprocess
import sys
import time
from pathlib import Path

folder, unix_zero, seconds, *processes = sys.argv[1:]
names = {int(word.split("=")[1]): word.split("=")[0] for word in processes}
zero = time.monotonic_ns() + int((float(unix_zero) - time.time()) * 1e9)
perf = [float(second) for second in os.environ.get("PERF", "").split(",") if second]
threads: dict[tuple[str, str, int], int] = {}
places: dict[str, int] = {}
samples = []
sampler = None
stat = os.open("/proc/stat", os.O_RDONLY)
time.sleep(max(0, (zero - time.monotonic_ns()) / 1e9))
while (second := (time.monotonic_ns() - zero) / 1e9) < float(seconds):
    for task in [task for pid in names for task in glob.glob(f"/proc/{pid}/task/*")] if len(samples) % 200 == 0 else []:
        try:
            key = (names[int(task.split("/")[2])], Path(task, "comm").read_text().strip(), int(Path(task).name))
            if key not in threads:
                threads[key] = os.open(f"{task}/schedstat", os.O_RDONLY)
                if key[1] == "decision":
                    places[key[0]] = os.open(f"{task}/stat", os.O_RDONLY)
        except OSError:
            pass
    if perf and not sampler and second > perf[0]:
        ids = ",".join(str(key[2]) for key in threads if key[1].startswith(("decision", "io-", "log-", "lane-0")))
        command = f"""perf record -q -k mono -e cpu-clock -F {os.environ.get("HZ", 499)} -g -T --per-thread -t {ids} -o {folder}/perf.data"""
        sampler = subprocess.Popen([*command.split(), "sleep", str(perf[1] - perf[0])])
    sample = {}
    for key, file in threads.items():
        try:
            sample[key] = os.pread(file, 64, 0)
        except OSError:
            pass
    cores = {name: int(os.pread(file, 512, 0).split()[38]) for name, file in places.items()}
    samples.append((second, int(os.pread(stat, 200, 0).split()[8]), sample, cores))
    time.sleep(0.02)

spans = []  # process, what, start in s, end in s, detail
for pid, name in names.items():
    for line in Path(folder, f"spans-{pid}").read_text().splitlines()[:-1]:
        what, _, *numbers = line.split("\t")
        end, nanos, detail = map(int, numbers)
        spans.append((name, sys.intern(what), round((end - nanos - zero) / 1e9, 4), round((end - zero) / 1e9, 4), detail))
    for line in Path(folder, f"jvm-{pid}").read_text().splitlines():
        if stamp := re.match(r"\[(\d+)ns *\]\[([a-z,]+) *\] (.*)", line):
            at, tag = (int(stamp[1]) - zero) / 1e9, stamp[2]
            if took := re.search(r"Total: (\d+) ns", line):
                spans.append((name, "safept", at - int(took[1]) / 1e9, at, 0))
            elif took := re.search(r"(Minor|Major) Collection.* ([\d.]+)s$", line):
                spans.append((name, took[1], at - float(took[2]), at, stamp[3]))
            elif tag in ("deoptimization", "class,load"):
                spans.append((name, tag[:5], at, at, re.sub(r"\S*0x\w+|cid=\S*|\(.*?\)\S*|source:.*", "", stamp[3].replace("/0x", " 0x")).strip()))
    Path(folder, f"spans-{pid}").unlink()
    Path(folder, f"jvm-{pid}").unlink()

stacks = []  # thread, second, frames from the innermost
if sampler and sampler.wait() == 0:
    jcmd = os.environ["JAVA_HOME"] + "/bin/jcmd"
    for dump in [subprocess.Popen([jcmd, str(pid), "Compiler.perfmap"], stdout=subprocess.DEVNULL) for pid in names]:
        dump.wait()
    by_id = {key[2]: key for key in threads}
    command = f"perf script -i {folder}/perf.data --no-inline -F tid,time,ip,sym"
    for stack in subprocess.run(command.split(), capture_output=True, text=True).stdout.split("\n\n")[:-1]:
        head, *lines = stack.splitlines()
        frames = [".".join(line.split(None, 1)[-1].split("(")[0].split()[-1].split(".")[-2:])[:60] for line in lines]
        stacks.append((by_id[int(head.split()[0])], float(head.split()[1][:-1]) - zero / 1e9, list(map(sys.intern, frames))))
    Path(folder, "perf.data").unlink()
with gzip.open(f"{folder}/trace.gz", "wb", 4) as out:
    pickle.dump((samples, [span for span in spans if span[3] > 0], stacks), out)
