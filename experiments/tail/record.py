"""record.py BUILD FOLDER [bench options]: runs bench on an instrumented build, under watch.py. NO_AUDIT=1 ends it early."""
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

build, folder, *options = sys.argv[1:]
shutil.rmtree(folder, ignore_errors=True)
os.makedirs(folder)
jvm = ["-Xlog:async", f"-Xlog:gc,safepoint,deoptimization=debug,class+load:file={folder}/jvm-%p:tn,tags:filecount=0"]
jvm += ["-XX:+PreserveFramePointer"] if os.environ.get("PERF") else []
bench = subprocess.Popen(
    [f"{build}/bin/tallyhall", "bench", *options, "--dir", f"{folder}/data", "--report", f"{folder}/report.json"]
    + [f"--jvm-option={option}" for option in jvm],
    env={**os.environ, "TRACE": folder, "TALLYHALL_JAVA_OPTS": " ".join([*jvm, os.environ.get("TALLYHALL_JAVA_OPTS", "")])},
    stdout=open(f"{folder}/out", "w"),
    stderr=subprocess.STDOUT,
)
zero = 0
while not zero:
    if bench.poll() is not None:
        sys.exit(Path(folder, "out").read_text()[-1000:])
    time.sleep(0.5)
    spans = Path(folder, f"spans-{bench.pid}")
    for line in spans.read_text().splitlines()[:1] if spans.exists() else []:
        zero = int(line.split("\t")[4])
nodes = json.loads(Path(folder, "data/cluster.json").read_text())["nodes"]
seconds = options[options.index("--duration") + 1] if "--duration" in options else "60"
names = [f"{node['name'].replace('ode', '')}={node['pid']}" for node in nodes] + [f"gen={bench.pid}"]
unix_zero = time.time() + (zero - time.monotonic_ns()) / 1e9
subprocess.run([sys.executable, Path(__file__).parent / "watch.py", folder, str(unix_zero), seconds, *names])
if os.environ.get("NO_AUDIT"):
    bench.terminate()
bench.wait()
for node in nodes:
    shutil.rmtree(node["data"], ignore_errors=True)
