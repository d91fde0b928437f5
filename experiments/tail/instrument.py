"""instrument.py BUILD COPY [SOURCE...]: copies a build, and compiles spans and those sources into the copy."""
import glob
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SPANS = {
    "runtime/DecisionThread": [
        ("    long nextNanos = beat.endTurn(", 'TRACE(4, "turn", endNanos - startNanos, taken); TRACE(9, "sync-wait", beat.syncWaitNanos(), 0);\n@'),
        ("      logic.slept(", 'TRACE(3, "woke-late", wokeNanos - nextNanos, 0);\n@'),
        ("    int rounds = 1;", "@ long began = clock.nanos();"),
        ("      rounds++;\n    }", '@ TRACE(4, "peers", clock.nanos() - began, rounds);'),
        ("    syncEnded = true;", '@ TRACE(4, "sync", tookNanos, 0);'),
    ],
    "runtime/WorkerThreads": [
        ("T result = paced.run();", "@ if (lane != Lane.LOG) TRACE(4, lane.name(), System.nanoTime() - startNanos, 0);"),
    ],
    "runtime/DecisionBridge": [
        ("      delivered = true;", '@ if (op != null && (id & 7) == 0) TRACE(10, "inside", nowNanos - arrivedNanos, result.status().ordinal());'),
    ],
    "leader/ProposalPipeline": [
        ("    overdue.noteInFlight(inFlight);", '@ TRACE(8, "commit", node.nanos() - batch.proposedNanos, replica.group());'),
    ],
    "admission/Pace": [
        ("    interval++;", '@ TRACE(0, "pace", 0, (long) micros); TRACE(0, "frames", 0, frames);'),
    ],
    "net/Beat": [
        ("    return startNanos + gapNanos;", 'TRACE(9, "beat", gapNanos, 0);\n@'),
    ],
    "runtime/DiskCore": [("Files.isReadable(SOFT_INTERRUPTS)", '@ && System.getenv("ANY_CORE") == null')],
    "binary/BinaryConnections": [("    Answer.Routes answer = new Answer.Routes(routes);", '@ TRACE(0, "~announce", 0, leadAway ? -open.size() : open.size());')],
    "load/Lane": [("    zeroMs = epochMs;", '@ TRACE(0, "zero", 0, nanos);')],
    "load/LoadCall": [
        ("      stats.lag.record(now - startAt);", '@ if ((startAt & 7) == 0) TRACE(4, "lag", now - startAt, 0);'),
        ("      stats.waits.record(now - startAt);", '@ if (kind == CallKind.DECISIONS && (startAt & 7) == 0 && load.plan.group.name().equals("quillbyte")) TRACE(12, "quillbyte", now - startAt, retries);'),
    ],
}

build, copy, *changed = sys.argv[1:]
shutil.rmtree(copy, ignore_errors=True)
shutil.copytree(build, copy)
sources = {path: Path(path).read_text() for path in changed}
sources["Trace.java"] = (Path(__file__).parent / "Trace.java").read_text()
for name, edits in SPANS.items():
    [path] = [found for top in ("*", "*/*") for found in glob.glob(f"{top}/src/main/java/**/{name}.java", recursive=True)]
    text = Path(path).read_text()
    for old, new in edits:
        assert text.count(old) == 1, (name, old)
        text = text.replace(old, new.replace("@", old).replace("TRACE", "io.tallyhall.api.Trace.over"))
    sources[path] = text
tools = Path(os.environ["JAVA_HOME"], "bin")
with tempfile.TemporaryDirectory() as work:
    for path, text in sources.items():
        Path(work, path).parent.mkdir(parents=True, exist_ok=True)
        Path(work, path).write_text(text)
    files = [f"{work}/{path}" for path in sources]
    subprocess.run([tools / "javac", "-proc:none", "-parameters", "-cp", f"{build}/lib/*", "-d", f"{work}/out", *files], check=True)
    subprocess.run([tools / "jar", "uf", f"{copy}/lib/tallyhall.jar", "-C", f"{work}/out", "."], check=True)
