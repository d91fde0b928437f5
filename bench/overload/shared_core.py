"""Three nodes on one core, a generator of one kind that stays warm, and what their cores did."""

import collections
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
CALLERS = {
    "java": 24,
    "java_charge": 12,
    "http": 6,
    "http_nowait": 6,
    "http_hangup": 6,
    "http_batch": 24,
    "node": 24,
    "python": 24,
}
# The nodes would outrun these kinds' generators, so they get more limits or code left uncompiled.
LIMITS = {"java": 64, "java_charge": 64, "python": 64}
UNCOMPILED = {"node": "io.tallyhall.ledger.*", "python": "io.tallyhall.ledger.*"}
# A fixed heap and the first compiler alone give a capacity that is reached soon, and then stays.
NODE_OPTIONS = ("-Xms600m", "-Xmx600m", "-XX:+AlwaysPreTouch", "-XX:TieredStopAtLevel=1")
USUAL_SYNC_MS = 1
HZ = os.sysconf("SC_CLK_TCK")

# Each count by tenth of a second.
Series = dict[str, list[int]]
Times = dict[str, float]
Event = tuple[float, Callable[[], object]]


class CannotRun(Exception):
    pass


def require(condition: object, problem: str) -> None:
    if not condition:
        raise CannotRun(problem)


@dataclass
class Order:
    """`rates` are pairs of a time and a rate. With `in_flight` the loop is closed instead."""

    seconds: float
    timeout_ms: int
    in_flight: int = 0
    give_up_ms: int = 0
    rates: Sequence[tuple[float, float]] = field(default_factory=list)

    def line(self) -> str:
        steps = (n for step in self.rates for n in step)
        words = [self.timeout_ms, self.in_flight, self.give_up_ms, self.seconds, *steps]
        return " ".join(map(str, words))


def start(cores: list[int], command: Iterable[object], **options: Any) -> "subprocess.Popen[str]":
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    return subprocess.Popen(pinned, stdout=subprocess.PIPE, text=True, **options)


def read_line(process: "subprocess.Popen[str]") -> str:
    assert process.stdout
    return str(process.stdout.readline())


class Rig:
    def __init__(self, kind: str, port: int, node_cores: list[int], load_cores: list[int]) -> None:
        self.kind, self.port, self.node_cores, self.load_cores = kind, port, node_cores, load_cores
        self.folder = Path(tempfile.mkdtemp(prefix="overload-", dir="/dev/shm"))
        self.pids: list[int] = []
        self.loads: list[subprocess.Popen[str]] = []
        self.dev: subprocess.Popen[str] | None = None
        self.probes, self.probing = 0, 0.0

    def start(self, launcher: Path) -> None:
        options = list(NODE_OPTIONS)
        if code := UNCOMPILED.get(self.kind):
            options += ["-XX:CompileCommand=quiet", f"-XX:CompileCommand=exclude,{code}::*"]
        command = [launcher, "dev", "--testing", "--nodes=3", f"--port={self.port}"]
        command += [f"--dir={self.folder}/nodes", *(f"--jvm-option={it}" for it in options)]
        command += ["--", "--warm-up-seconds=0"]
        self.dev = start(self.node_cores, command, stderr=subprocess.STDOUT)
        is_ready = any(line.startswith("ready") for line in self.dev.stdout or ())
        require(is_ready, "the nodes did not start")
        nodes = json.loads((self.folder / "nodes/cluster.json").read_text())["nodes"]
        self.pids = [node["pid"] for node in nodes]
        # A new build first makes its class archive, on the nodes' core.
        for _ in range(240):
            time.sleep(0.5)
            threads = Path(f"/proc/{self.dev.pid}/task").glob("*/comm")
            if not any(name.read_text() == "class-archive\n" for name in threads):
                break
        plenty = {"meter": "t", "limit": 10**15, "period": "lifetime"}
        for i in range(LIMITS.get(self.kind, 1)):
            self.call("PUT", f"/v1/workspaces/hot/limits/t{i}", plenty)
        self.call("PUT", "/v1/workspaces/quiet/limits/t", plenty)
        self.call("POST", "/v1/admin/split", {"workspace": "hot", "ways": 1, "pin": True})
        self.set_syncs(USUAL_SYNC_MS)
        self._start_generator(nodes[0]["command"])
        threading.Thread(target=self._probe_speed, daemon=True).start()

    def _start_generator(self, node_command: list[str]) -> None:
        urls, seeds = (
            ",".join(f"127.0.0.1:{self.port + first + i}" for i in range(3)) for first in (0, 3)
        )
        shape = [len(self.load_cores), CALLERS[self.kind], urls]
        processes, environment = len(self.load_cores), None
        command: list[object]
        if self.kind == "node":
            client = ROOT / "clients/typescript/dist/index.js"
            require(client.is_file() and shutil.which("node"), "build the TypeScript client first")
            command = ["node", "--max-semi-space-size=64", HERE / "load.mjs", client, *shape]
        elif self.kind == "python":
            environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}
            command = [os.environ.get("PYTHON", sys.executable), "-B", HERE / "load.py", *shape]
        else:
            processes = 1
            command = [node_command[0], "-cp", node_command[node_command.index("-cp") + 1]]
            command += [
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
            ]
            command += ["-Dio.netty.leakDetection.level=disabled", "-XX:+UseZGC", "-Xms1500m"]
            command += [
                "-Xmx3g",
                "-XX:+AlwaysPreTouch",
                HERE / "Load.java",
                self.kind,
                *shape,
                seeds,
            ]
        for _ in range(processes):
            load = start(self.load_cores, command, stdin=subprocess.PIPE, env=environment)
            self.loads.append(load)
        require(all(read_line(it) == "ready\n" for it in self.loads), "the generator did not start")

    def call(self, method: str, path: str, body: object = None, node: int = 0) -> Any:
        for _ in range(100):
            link = http.client.HTTPConnection("127.0.0.1", self.port + node, timeout=15)
            try:
                text = None if body is None else json.dumps(body)
                link.request(method, path, text)
                answer = json.loads(link.getresponse().read())
                if "ticket" in answer:
                    link.request(method, path, text, {"Tallyhall-Ticket": answer["ticket"]})
                    answer = json.loads(link.getresponse().read())
                if answer["status"] == "ok":
                    return answer
            except (OSError, http.client.HTTPException, ValueError) as error:
                answer = repr(error)
            finally:
                link.close()
            time.sleep(0.2)
        raise CannotRun(f"{path}: {answer}")

    def set_syncs(self, ms: int) -> None:
        for node in range(3):
            self.call("POST", "/v1/testing/slow", {"disk_ms": ms}, node)

    def signal(self, number: int) -> None:
        for pid in self.pids:
            os.kill(pid, number)

    def used(self) -> int:
        """Once it has stopped rising."""
        last = -1
        for _ in range(60):
            if last == (last := self.call("GET", "/v1/workspaces/hot/usage")["usage"][0]["used"]):
                break
            time.sleep(0.4)
        return last

    def run(self, order: Order, events: Iterable[Event] = ()) -> Series:
        watchdog = threading.Timer(order.seconds + 60, self._stop_generator)
        watchdog.daemon = True
        watchdog.start()
        for load in self.loads:
            print(order.line(), file=load.stdin, flush=True)
        zero = time.monotonic()
        for at, event in sorted(events, key=lambda pair: pair[0]):
            time.sleep(max(0, zero + at - time.monotonic()))
            event()
        series: Series = collections.defaultdict(lambda: [0] * round(order.seconds * 10))
        for lane in range(len(self.load_cores)):
            line = read_line(self.loads[lane % len(self.loads)])
            require(line.startswith("{"), f"the generator failed: {line}")
            for name, values in json.loads(line).items():
                series[name] = [a + b for a, b in zip(series[name], values, strict=False)]
        watchdog.cancel()
        return series

    def times(self, since: Times | None = None) -> Times:
        """Seconds that the cores have been busy, and taken by the host or by other programs."""
        lines = Path("/proc/stat").read_text().splitlines()
        rows = {it.split()[0]: list(map(int, it.split()[1:9])) for it in lines if it[:3] == "cpu"}
        times = {"seconds": time.monotonic(), "probes": self.probes, "probing": self.probing}
        for name, cores in (("nodes", self.node_cores), ("load", self.load_cores)):
            mean = [sum(rows[f"cpu{it}"][i] for it in cores) / HZ / len(cores) for i in range(8)]
            times[f"{name}_busy"] = sum(mean) - mean[3] - mean[4] - mean[7]
            times[f"{name}_stolen"] = mean[7]
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2] for pid in self.pids)
        own = sum(int(ticks) for stat in stats for ticks in stat.split()[11:13]) / HZ
        times["nodes_stolen"] += times["nodes_busy"] - (own + self.probing) / len(self.node_cores)
        return {name: value - (since or {}).get(name, 0) for name, value in times.items()}

    def _probe_speed(self) -> None:
        """Times a small fixed job on the nodes' core, whose speed depends on the host's work."""
        os.sched_setaffinity(threading.get_native_id(), self.node_cores)
        while self.pids:
            time.sleep(0.05)
            began = time.thread_time()
            sorted(str(n * 7919 % 1009) for n in range(1500))
            self.probes += 1
            self.probing += time.thread_time() - began

    def _stop_generator(self) -> None:
        for load in self.loads:
            load.kill()
            load.wait()

    def close(self) -> None:
        self._stop_generator()
        if self.dev and self.dev.poll() is None:
            for pid in self.pids:
                if Path(f"/proc/{pid}").exists():
                    os.kill(pid, signal.SIGKILL)
            self.dev.terminate()
            self.dev.wait()
        self.pids = []
        shutil.rmtree(self.folder, ignore_errors=True)
