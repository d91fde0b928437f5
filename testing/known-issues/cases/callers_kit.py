"""Runs callers' programs with the checkout's three clients, against real nodes."""

import http.client
import json
import os
import queue
import signal
import subprocess
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

from clients_kit import python
from harness import PORT, SCRATCH, URL, Nodes, program, put, require, settle, spawn

CONTROL = os.environ.get("CONTROL") == "1"
LARGE = 10**12
TYPESCRIPT = Path("clients/typescript").absolute()
JAVA_IMPORTS = """
import io.tallyhall.api.*;
import io.tallyhall.client.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
"""


def start_nodes(count=1):
    flags = ("--testing", "--warm-up-seconds=0")
    return Nodes(count, flags, "-Xmx200m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC").start_all()


def freeze(nodes, *which):
    for i in which or nodes.process:
        nodes.process[i].send_signal(signal.SIGSTOP)


def wake(nodes, *which):
    for i in which or nodes.process:
        nodes.process[i].send_signal(signal.SIGCONT)


def model_limits(workspace):
    for meter in ("input_tokens", "output_tokens", "money"):
        put(workspace, LARGE, name=meter)


def figures(workspace, field=None):
    """By limit: all the billed work, or one field."""
    answer = settle("GET", f"/v1/workspaces/{workspace}/usage")
    rows = answer.get("usage", [])
    return {r["name"]: r[field] if field else r["used"] + r.get("overage", 0) for r in rows}


def spooled(folder):
    return [json.loads(file.read_bytes()) for file in Path(folder).glob("*.json")]


def leave_bill(folder, key):
    """Makes a spool folder with one bill from a minute ago, or in a control with none."""
    folder.mkdir()
    if not CONTROL:
        bill = {"workspace": "other", "key": key, "amounts": {"t": 1}, "unchecked": True}
        (folder / "left.json").write_text(
            json.dumps(bill | {"began_at": datetime.now(UTC).isoformat()})
        )
        os.utime(folder / "left.json", (time.time() - 60,) * 2)
    return folder


def npm(folder, *words):
    done = subprocess.run(
        [program("npm", "npm"), *words], cwd=folder, capture_output=True, text=True
    )
    require(done.returncode == 0, f"npm {words} failed in {folder}: {done.stderr[-500:]}")


def build_typescript():
    if not (TYPESCRIPT / "dist/index.js").exists():
        npm(TYPESCRIPT, "ci", "--silent")
        npm(TYPESCRIPT, "run", "--silent", "build")


class Caller:
    """A program that finds the first node in $URL or $SEED, and talks in lines."""

    def __init__(self, command, env=None, **options):
        inherited = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        inherited |= {"URL": URL, "SEED": f"127.0.0.1:{PORT + 3}", "PYTHONDONTWRITEBYTECODE": "1"}
        inherited |= {"PYTHONPATH": str(Path("clients/python/src").absolute()), **(env or {})}
        pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
        self.process = spawn(
            list(map(str, command)),
            env=inherited,
            encoding="utf-8",
            errors="replace",
            **pipes,
            **options,
        )
        self.lines, self.errors = queue.Queue(), []
        threading.Thread(target=self._read, daemon=True).start()
        self._logger = threading.Thread(
            target=lambda: self.errors.extend(self.process.stderr), daemon=True
        )
        self._logger.start()

    def _read(self):
        for line in self.process.stdout:
            self.lines.put(line.strip())
        self.lines.put(None)

    def line(self, seconds=60):
        try:
            line = self.lines.get(timeout=seconds)
        except queue.Empty:
            line = None
        if line is None:
            require(False, f"the caller ended or hangs: {self.log()[-1500:]}")
        return line

    def expect(self, wanted, seconds=60):
        if (line := self.line(seconds)) != wanted:
            require(False, f"the caller said {line!r}, not {wanted!r}: {self.log()[-1500:]}")

    def tell(self, line="go"):
        print(line, file=self.process.stdin, flush=True)

    def wait(self, seconds=60):
        try:
            self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            require(False, f"the caller did not end: {self.log()[-1500:]}")
        self._logger.join(5)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def log(self):
        time.sleep(0.2)
        return "".join(self.errors)


def _file(name, source):
    folder = SCRATCH / os.urandom(4).hex()
    folder.mkdir()
    (folder / name).write_text(source, encoding="utf-8")
    return folder / name


def python_caller(source, *words, **options):
    return Caller([python(), "-u", _file("main.py", source), *words], **options)


def node_caller(source, *words, **options):
    """The source imports from "tallyhall", and may await `told()` for a line of input."""
    build_typescript()
    head = (
        'import { createInterface } from "node:readline";\n'
        'import { setTimeout as sleep } from "node:timers/promises";\n'
        "const input = createInterface({ input: process.stdin })[Symbol.asyncIterator]();\n"
        "const told = async () => (await input.next()).value;\n"
    )
    file = _file("main.mjs", head + source)
    (file.parent / "node_modules").mkdir()
    (file.parent / "node_modules/tallyhall").symlink_to(TYPESCRIPT)
    return Caller([program("node", "Node.js"), file, *words], **options)


def java_caller(source, *words, before=(), **options):
    """The source is a class named Main. It has only the client's two jars."""
    lib = max(Path(".tallyhall/builds").glob("*/lib"), key=os.path.getmtime).absolute()
    jars = [*lib.glob("tallyhall-client-*.jar"), *lib.glob("tallyhall-api-*.jar")]
    file, tools = _file("Main.java", JAVA_IMPORTS + source), Path(os.environ["JAVA_HOME"], "bin")
    path = os.pathsep.join(map(str, [*jars, file.parent]))
    built = subprocess.run(
        [tools / "javac", "-J-XX:TieredStopAtLevel=1", "-encoding", "UTF-8", "-cp", path, file],
        capture_output=True,
        text=True,
    )
    require(built.returncode == 0, f"javac failed: {built.stderr[-1500:]}")
    flags = ["-Xmx128m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
    return Caller([*before, tools / "java", *flags, "-cp", path, "Main", *words], **options)


class Example:
    """examples/openai-api as it is, with its mock model, on the ports PORT + 20 and PORT + 21."""

    folder = Path("examples/openai-api").absolute()

    def __init__(self, nodes=1):
        build_typescript()
        if not (self.folder / "node_modules/tallyhall").exists():
            npm(self.folder, "ci", "--silent")
        self.nodes, self.spool = nodes, SCRATCH / "bills"
        Caller([program("node", "Node.js"), self.folder / "mock-model.js", PORT + 21])
        self.start()

    def start(self):
        settings = {
            "TALLYHALL_URL": ",".join(f"http://127.0.0.1:{PORT + i}" for i in range(self.nodes)),
            "OPENAI_BASE_URL": f"http://127.0.0.1:{PORT + 21}",
            "OPENAI_API_KEY": "none",
            "SECRET": "secret",
            "SPOOL": str(self.spool),
            "PORT": str(PORT + 20),
        }
        self.api = Caller([program("node", "Node.js"), self.folder / "api.js"], settings)
        self.api.expect(f"ready http://127.0.0.1:{PORT + 20}")

    def send(self, path, key, body):
        """Gives the connection, whose response is unread."""
        link = http.client.HTTPConnection("127.0.0.1", PORT + 20, timeout=60)
        link.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {key}"})
        return link

    def seller(self, path, **body):
        return json.loads(self.send(f"/admin/{path}", "secret", body).getresponse().read())

    def key_for(self, org):
        return self.seller("keys", org=org, team="search", name="prod")["key"]

    def chat(self, key, prompt, **more):
        body = {"model": "large", "messages": [{"role": "user", "content": prompt}], **more}
        return self.send("/v1/chat/completions", key, body)
