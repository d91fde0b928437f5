"""Each fault strikes, lasts a while and is undone. It returns what it struck."""

import random
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..history import Json
from .caller import Caller
from .cluster import Cluster, Node, stop
from .workspaces import LARGE

# A node hides a refusal for two seconds, so only a longer stall reaches its callers.
_STALL = {"stall_ms": 3500}
_MOST_WAYS = 16
_HOUR_MS = 3_600_000
_HANDOVER_SECONDS = 3
LONGER_RETENTION = "--retention-hours=72"


class Faults:
    def __init__(self, seed: int, cluster: Cluster, caller: Caller, workspaces: list[str]) -> None:
        self._nodes = cluster.nodes
        self._caller = caller
        self._random = random.Random(seed)
        self._ways = dict.fromkeys(workspaces, 1)
        self._copied = self._any()

    def _any(self) -> Node:
        return self._random.choice(self._nodes)

    def _linger(self) -> None:
        time.sleep(self._random.choice((0.2, 1, 3, 6)))

    def _restart(
        self,
        nodes: list[Node],
        meanwhile: Callable[[], object],
        number: int = signal.SIGKILL,
    ) -> str:
        stop(nodes, number)
        meanwhile()
        for node in nodes:
            node.start()
        return ",".join(node.name for node in nodes)

    def kill(self) -> str:
        return self._restart([self._any()], self._linger)

    def long_outage(self) -> str:
        """Long enough for the node to be given up for dead, and to return during its repair."""
        return self._restart([self._any()], lambda: time.sleep(self._random.uniform(25, 33)))

    def kill_two(self) -> str:
        return self._restart(self._random.sample(self._nodes, 2), self._linger)

    def kill_all(self) -> str:
        return self._restart(self._nodes, lambda: None)

    def restart(self) -> str:
        return self._restart([self._any()], lambda: None, signal.SIGTERM)

    def pause(self) -> str:
        node = self._any()
        node.signal(signal.SIGSTOP)
        self._linger()
        node.signal(signal.SIGCONT)
        return node.name

    def _control(self, control: str, request: Json) -> str:
        node, lasting = self._any(), self._random.choice((1, 4, 7))
        request = request | {"for_ms": lasting * 1000}
        self._caller.send(f"testing/{control}", request, node=node.address)
        time.sleep(lasting)
        return f"{node.name} {request}"

    def cut_off(self) -> str:
        sides = ("servers", "servers", "servers", "all", "clients")
        return self._control("partition", {"from": self._random.choice(sides)})

    def slow(self) -> str:
        harms = ({"delay_ms": 60}, {"loss_percent": 10}, {"cpu_percent": 20}, {"disk_ms": 60})
        return self._control("slow", self._random.choice(harms))

    def wrong_clock(self) -> str:
        offset = self._random.choice((700, 5_000, 90_000, 3 * 86_400_000))
        return self._control("skew", {"ms": offset * self._random.choice((-1, 1))})

    def clocks_ahead(self) -> str:
        """For longer than the five seconds after which a smaller jump would be followed."""
        request = {"ms": self._random.choice((2, 72, 24 * 365)) * _HOUR_MS, "for_ms": 8000}
        for node in self._nodes:
            self._caller.send("testing/skew", request, node=node.address)
        time.sleep(request["for_ms"] / 1000)
        return f"every node {request}"

    def retention(self) -> str:
        """Raises it on one node, which raises it for all, or takes that back."""
        for node in self._nodes:
            if LONGER_RETENTION in node.command:
                node.command.remove(LONGER_RETENTION)
                return self._restart([node], lambda: None) + " back to 24"
        node = self._any()
        node.command.append(LONGER_RETENTION)
        return self._restart([node], lambda: None) + " up to 72"

    def _copy(self) -> Path:
        return self._copied.data.with_suffix(".old")

    def copy_disk(self) -> None:
        """Copies a frozen node's folder, as a snapshot of its volume would."""
        self._copied = self._any()
        shutil.rmtree(self._copy(), ignore_errors=True)
        self._copied.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(self._copied.data, self._copy())
        self._copied.signal(signal.SIGCONT)

    def old_disk(self) -> str:
        def restore() -> None:
            shutil.rmtree(self._copied.data)
            shutil.copytree(self._copy(), self._copied.data)

        return self._restart([self._copied], restore)

    def empty_disk(self) -> str:
        node = self._any()
        return self._restart([node], lambda: shutil.rmtree(node.data))

    def _file(self, folder: Path) -> Path:
        """Each kind is as likely, however many segments the log has."""
        kinds = defaultdict(list)
        for file in sorted(folder.rglob("*")):
            if file.is_file() and file.name != ".lock" and file.suffix != ".draft":
                kinds[file.name.partition("-")[:2]].append(file)
        return self._random.choice(self._random.choice(list(kinds.values())))

    def lost_file(self) -> str:
        node = self._any()
        stop([node])
        file = self._file(node.data)
        file.unlink()
        node.start()
        return f"{node.name} {file.name}"

    def vanished_file(self) -> str:
        """Deleted under a running node, which is killed before or after it can notice."""
        node = self._any()
        file = self._file(node.data)
        file.unlink(missing_ok=True)
        self._linger()
        return f"{self._restart([node], lambda: None)} {file.name}"

    def old_file(self) -> str:
        file = self._file(self._copy())
        place = self._copied.data / file.relative_to(self._copy())
        restored = self._restart([self._copied], lambda: shutil.copy(file, place))
        return f"{restored} {file.name}"

    def damaged_disk(self) -> str:
        node = self._any()

        def rot() -> None:
            file = self._file(node.data)
            content = bytearray(file.read_bytes())
            content[self._random.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0x10
            file.write_bytes(content)

        return self._restart([node], rot)

    def _split(self, workspace: str, options: Json) -> None:
        self._ways[workspace] = min(_MOST_WAYS, self._ways[workspace] + self._random.randint(1, 2))
        request = {"workspace": workspace, "ways": self._ways[workspace]}
        self._caller.send("admin/split", request | options, 15)

    def split(self) -> str:
        for workspace in self._random.sample(list(self._ways), 4):
            self._split(workspace, {})
        return "four workspaces"

    def stalled_split(self) -> str:
        """Always strikes the workspace of the caller who gives up at a refusal, if there is one."""
        least_split = sorted(self._ways, key=self._ways.__getitem__)[:4]
        workspaces = sorted({LARGE.name, *least_split} & self._ways.keys())
        for workspace in workspaces:
            self._split(workspace, _STALL)
        return ",".join(workspaces)

    def move(self) -> str:
        """Moves replicas; where every node already has one, the leadership."""
        for workspace in self._random.sample(list(self._ways), 3):
            ranges = self._caller.send("admin/ranges", {"workspace": workspace}).answer.get(
                "ranges"
            )
            if not ranges:
                continue
            moved = self._random.choice(ranges)
            source = moved["leader"] or moved["replicas"][0]
            others = [node.name for node in self._nodes if node.name != source]
            target = self._random.choice(others)
            request = {"range": moved["id"], "from": source, "to": target}
            self._caller.send(
                "admin/move", request | {"leader_only": target in moved["replicas"]}, 15
            )
        return "three ranges"

    def handovers(self) -> str:
        """Passes leadership round as fast as it goes, so that a fault beside it meets one."""
        end = time.monotonic() + _HANDOVER_SECONDS
        with ThreadPoolExecutor(len(self._ways)) as threads:
            done = sum(threads.map(lambda it: self._hand_over_until(end, it), self._ways))
        return f"{done} done"

    def _hand_over_until(self, end: float, workspace: str) -> int:
        done = 0
        while time.monotonic() < end:
            listing = self._caller.send("admin/ranges", {"workspace": workspace}, 1).answer
            if led := [it for it in listing.get("ranges", ()) if it["leader"]]:
                moved = random.choice(led)
                request = {"range": moved["id"], "from": moved["leader"], "leader_only": True}
                request["to"] = random.choice(moved["replicas"])
                if request["to"] != request["from"]:
                    done += self._caller.send("admin/move", request, 1).status == "ok"
            time.sleep(0.005)
        return done

    def drain(self) -> str:
        """Taken back when it is done or half done. Three nodes refuse it."""
        request = {"node": self._any().name}
        status = self._caller.send("admin/drain", request).status
        self._linger()
        self._caller.insist("admin/drain", request | {"undo": True})
        return f"{request['node']} {status}"


FAULTS: dict[str, Callable[[Faults], str]] = {
    "split": Faults.split,
    "stalled_split": Faults.stalled_split,
    "move": Faults.move,
    "handovers": Faults.handovers,
    "drain": Faults.drain,
    "kill": Faults.kill,
    "long_outage": Faults.long_outage,
    "kill_two": Faults.kill_two,
    "kill_all": Faults.kill_all,
    "restart": Faults.restart,
    "pause": Faults.pause,
    "cut_off": Faults.cut_off,
    "slow": Faults.slow,
    "wrong_clock": Faults.wrong_clock,
    "clocks_ahead": Faults.clocks_ahead,
    "retention": Faults.retention,
    "lost_file": Faults.lost_file,
    "vanished_file": Faults.vanished_file,
    "old_file": Faults.old_file,
    "old_disk": Faults.old_disk,
    "empty_disk": Faults.empty_disk,
    "damaged_disk": Faults.damaged_disk,
}
