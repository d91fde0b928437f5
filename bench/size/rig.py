"""Unchanged node processes with a made-up history of keys, and traffic that checks it."""

import collections
import contextlib
import http.client
import json
import os
import re
import shutil
import statistics
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Figures = collections.defaultdict[str, float]
RAMP_SECONDS = 12
SETTLED_SECONDS = 13


def say(*words: object) -> None:
    print(time.strftime("%T"), *words, flush=True)


class Rig:
    """Node i has the ports port + i, port + 20 + i and port + 40 + i."""

    def __init__(self, launcher: Path, root: Path, port: int, flags: list[str]) -> None:
        self.launcher, self.root, self.port, self.flags = launcher, root, port, flags
        self.founders = 0
        self.cores_per_node = 0
        self.nodes: dict[int, subprocess.Popen[str]] = {}
        self._started: list[subprocess.Popen[str]] = []

    def spawn(self, *words: object, node: int = -1, **options: Any) -> subprocess.Popen[str]:
        """If nodes have cores of their own, other programs get those that no node has."""
        cores, each = sorted(os.sched_getaffinity(0)), self.cores_per_node
        own = cores[len(self.nodes) * each :] if node < 0 else cores[node * each :][:each]
        confined = ["taskset", "-c", ",".join(map(str, own or cores))]
        command = [str(word) for word in (*confined, self.launcher, *words)]
        environment = {"TALLYHALL_JAVA_OPTS": "-Xmx2g", **os.environ}
        self._started.append(subprocess.Popen(command, env=environment, text=True, **options))
        return self._started[-1]

    def close(self) -> None:
        for process in self._started:
            process.kill()
            process.wait()

    def data(self, node: int) -> Path:
        return self.root / f"node{node}"

    def found(self, count: int) -> None:
        self.founders = count
        self.start(range(count), f"--founders={count}")
        self.await_ready()

    def start(self, which: Iterable[int], *flags: str) -> None:
        seeds = ",".join(f"127.0.0.1:{self.port + 40 + i}" for i in range(self.founders))
        for i in which:
            own = [f"--name=node{i}", f"--data={self.data(i)}", f"--seeds={seeds}"]
            for offset, name in ((0, "http"), (20, "binary"), (40, "peer")):
                own.append(f"--{name}=127.0.0.1:{self.port + offset + i}")
            with (self.root / f"node{i}.log").open("a") as log:
                # A history is written into one store, and each lane has its own.
                words = ["node", *own, "--lanes=1", "--warm-up-seconds=0", *self.flags, *flags]
                self.nodes[i] = self.spawn(*words, node=i, stdout=log, stderr=log)

    def is_ready(self, node: int) -> bool:
        if self.nodes[node].poll() is not None:
            raise RuntimeError((self.root / f"node{node}.log").read_text()[-2000:])
        return bool(json.loads(self._ask("GET", "/health/ready", node=node))["status"] == "ok")

    def await_ready(self) -> None:
        deadline = time.monotonic() + 300
        while not all(map(self.is_ready, self.nodes)):
            if time.monotonic() > deadline:
                raise TimeoutError("the nodes are not ready")
            time.sleep(0.1)

    def stop(self) -> None:
        for process in self.nodes.values():
            process.terminate()
        while self.nodes:
            self.nodes.popitem()[1].wait()

    def destroy(self, which: Iterable[int]) -> None:
        for node in list(which):
            with self.losing(node):
                pass

    @contextlib.contextmanager
    def losing(self, node: int) -> Iterator[None]:
        """Its files are deleted only at the end, since that would slow the disk of the others."""
        self.nodes[node].kill()
        self.nodes.pop(node).wait()
        lost = self.data(node).rename(self.root / "lost")
        yield
        shutil.rmtree(lost)

    def call(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        for _ in range(600):
            answer: dict[str, Any] = json.loads(self._ask(method, path, body))
            if answer["status"] not in ("busy", "moving", "unknown"):
                break
            time.sleep(0.1)
        if answer["status"] != "ok":
            raise RuntimeError(f"{path}: {answer}")
        return answer

    def put_limits(self, workspaces: int) -> None:
        limit = {"limit": 2**53 - 1, "period": "month"}
        for i in range(workspaces):
            self.call("PUT", f"/v1/workspaces/w{i}/limits/t", limit)

    def split(self, workspace: str, ways: int) -> None:
        self.call("POST", "/v1/admin/split", {"workspace": workspace, "ways": ways, "pin": True})

    def add_history(self, keys: int, hours: int, workspaces: int) -> str:
        """Restarts the nodes with those keys, of which each gets all, and awaits their merges."""
        end = int(time.time() * 1000) - 60_000
        history = f"{end - (hours - 1) * 3_600_000},{end},{keys},{workspaces}"
        which = list(self.nodes)
        self.stop()
        jobs = [self.spawn("keybench", "history", self.data(i), history) for i in which]
        if any(job.wait() for job in jobs):
            raise RuntimeError("the history could not be written")
        self.evict()
        began = time.time()
        self.start(which)
        self.await_ready()
        say(f"ready {time.time() - began:.1f} s after a cold start")
        files = list[Path]()
        while files != (files := sorted(self.root.glob("node*/records-*"))):
            time.sleep(SETTLED_SECONDS)
        say(f"merged after {time.time() - began - SETTLED_SECONDS:.0f} s;", self.describe(0))
        return history

    def evict(self) -> None:
        """Drops this rig's keys from the page cache."""
        for path in (*self.root.glob("node*/records-*"), *self.root.glob("backup/**/*.records")):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def figures(self, *which: int) -> Figures:
        """Those nodes' metrics and the kernel's counts, summed; by default of all nodes."""
        found: Figures = collections.defaultdict(float)
        for node in which or self.nodes:
            metrics = self._ask("GET", "/metrics", node=node)
            process = Path(f"/proc/{self.nodes[node].pid}")
            counts = re.findall(r"^tallyhall_(\w+)(?:\{.*\})? (\S+)$", metrics, re.M)
            for name, value in counts + re.findall(r"(\w+): (\d+)", (process / "io").read_text()):
                found[name] += float(value)
            ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
            found["cpu"] += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
            found["files"] += len(list(self.data(node).glob("records-*")))
        return found

    def describe(self, node: int) -> str:
        has = self.figures(node)
        return (
            f"node{node}: {has['records'] / 1e6:.1f}M records, {has['record_bytes'] / 1e6:.0f} MB"
            f" in {has['files']:.0f} files, index {has['index_memory_bytes'] / 1e6:.0f} MB,"
            f" leads {has['leaders']:.0f} of {has['replicas']:.0f}"
        )

    def _ask(self, method: str, path: str, body: object = None, node: int = 0) -> str:
        link = http.client.HTTPConnection("127.0.0.1", self.port + node, timeout=90)
        try:
            link.request(method, path, None if body is None else json.dumps(body))
            return link.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return '{"status": "unknown"}'
        finally:
            link.close()


class Traffic:
    """New keys, and resends of the history. Ends in an error if one is not replayed."""

    def __init__(self, rig: Rig, history: str, new: int, old: int, *flags: str) -> None:
        seeds = ",".join(f"127.0.0.1:{rig.port + 20 + i}" for i in rig.nodes)
        words = ("keybench", "traffic", seeds, history, f"--new={new}", f"--old={old}")
        self._process = rig.spawn(*words, *flags, stdout=subprocess.PIPE)
        self._seconds: list[dict[str, Any]] = []
        threading.Thread(target=self._follow, daemon=True).start()

    def __enter__(self) -> "Traffic":
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        last = self._seconds[-1]
        resends = sum(second["old"]["calls"] for second in self._seconds)
        say(
            f"{resends} resends; {last['wrong']} calls wrong;",
            f"{last['undecided']} given up, of which {last['voided']} were voided",
        )
        if last["wrong"]:
            raise RuntimeError("some answers were wrong")

    def run_for(self, seconds: int) -> None:
        until = len(self._seconds) + seconds
        while len(self._seconds) < until:
            if self._process.poll() is not None:
                raise RuntimeError("the traffic has stopped")
            time.sleep(0.02)

    def answered(self) -> int:
        return sum(second["new"]["calls"] + second["old"]["calls"] for second in self._seconds)

    def replays_since(self, began: float) -> float:
        """A second."""
        before = max((each["replayed"] for each in self._seconds if each["at"] <= began), default=0)
        seconds = sum(each["at"] > began for each in self._seconds)
        return float((self._seconds[-1]["replayed"] - before) / max(1, seconds))

    def undecided(self) -> int:
        return int(self._seconds[-1]["undecided"])

    def waits_since(self, began: float) -> str:
        p99 = [second["new"]["p99_ms"] for second in self._seconds if second["at"] > began] or [0]
        return f"p99 of the median second {statistics.median(p99):.1f} ms, of the worst {max(p99)}"

    def _follow(self) -> None:
        for line in self._process.stdout or ():
            self._seconds.append(json.loads(line))
