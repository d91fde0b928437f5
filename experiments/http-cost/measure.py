"""Runs closed loops of HTTP calls against three new nodes, or against bare Netty, and gives their CPU.

usage: measure.py BUILD PORT THREADS KIND:CONNECTIONS:SECONDS[:WORKSPACES]... [-- DEV_OPTION...]
With BARE=N in the environment, Netty with N threads answers in place of the nodes.
With PROFILE=asprof.so, each run leaves the first node's stacks in the current folder.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

HERE = Path(__file__).parent
WORKSPACES = "1000"


def cpu_by_thread(pids: list[int]) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (task / "comm").read_text().strip().rstrip("0123456789-#")
            seconds[name] += int((task / "schedstat").read_text().split()[0])
        except OSError:
            pass
    return seconds


def profile(pid: int, command: str) -> None:
    if library := os.environ.get("PROFILE"):
        jcmd = ["jcmd", str(pid), "JVMTI.agent_load", library, f'"{command}"']
        subprocess.run(jcmd, check=True, capture_output=True)


def main(folder: str) -> None:
    words = sys.argv[1:] + ["--"]
    build, port, threads, *runs = words[: words.index("--")]
    load = f"{folder}/load"
    subprocess.run(["cc", "-O2", "-pthread", "-o", load, HERE / "load.c"], check=True)
    bare = os.environ.get("BARE")
    if bare:
        command = ["java", f"@{build}/lib/node.options", "-Xms1g", "-cp", f"{build}/lib/*"]
        command += [str(HERE / "BareNetty.java"), port, bare]
    else:
        command = [f"{build}/bin/tallyhall", "dev", f"--dir={folder}/dev", f"--port={port}"]
        command += words[words.index("--") + 1 : -1]
    server = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        assert server.stdout and any(line.startswith("ready") for line in server.stdout)
        pids = [server.pid]
        if not bare:
            nodes = json.loads(Path(folder, "dev/cluster.json").read_text())["nodes"]
            pids = [node["pid"] for node in nodes]
            for put in ("put", "putsubject"):
                subprocess.check_output([load, port, "1", "1", "64", "60", WORKSPACES, put])
        for run in runs:
            kind, links, seconds, workspaces, *_ = [*run.split(":"), WORKSPACES]
            profile(pids[0], "start,event=cpu,interval=1ms,threads")
            before = cpu_by_thread(pids)
            line = [load, port, str(len(pids)), threads, links, seconds, workspaces, kind]
            calls, took, p50, p99, wrong, *by_second = subprocess.check_output(line).decode().split()
            used = cpu_by_thread(pids) - before
            profile(pids[0], f"stop,collapsed,file={Path.cwd()}/{run}.stacks")
            each = 1e3 * int(calls)
            parts = " ".join(f"{name} {nanos / each:.1f}" for name, nanos in used.most_common(4))
            print(
                f"{run} {int(calls) / float(took):,.0f}/s {used.total() / each:.1f} us",
                f"p50 {p50} p99 {p99} wrong {wrong} ({parts})",
                *by_second,
                flush=True,
            )
    finally:
        server.terminate()
        server.wait()


with tempfile.TemporaryDirectory() as temporary:
    main(temporary)
