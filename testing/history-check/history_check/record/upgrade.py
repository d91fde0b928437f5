"""Takes a cluster from an earlier release to this one, with a way back on the way."""

import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .caller import PATIENCE_SECONDS, Caller, Journal
from .cluster import Cluster, Node, NotRecovered, await_that, stop
from .cold_ranges import MERGE_AFTER_SECONDS, ColdRanges
from .faults import Faults
from .old_clients import OldClient, commands

# A node with so little heap writes a checkpoint within seconds, which the other release must read.
_SMALL_HEAP = "TALLYHALL_JAVA_OPTS=-Xmx128m"
_NEW_FORMAT = "Every node reads format 9"
_MERGE_SOON = f"--merge-after-seconds={MERGE_AFTER_SECONDS}"


class Upgrade:
    def __init__(self, cluster: Cluster, old: Path, new: Path, folder: Path) -> None:
        self._nodes = cluster.nodes
        self._launchers = {"old": old, "new": new}
        self._folder = folder
        # The cold ranges and the old clients are judged here, and not by the history's rules.
        self._journal = Journal(folder / "beside.jsonl")
        self._caller = Caller([node.address for node in self._nodes], self._journal)
        self._clients: list[OldClient] = []

    def start_clients(self, installed: Path) -> None:
        for language, command in commands(installed, self._nodes).items():
            self._clients.append(OldClient(language, command, self._folder, self._caller))

    def close(self) -> None:
        for client in self._clients:
            client.close()
        self._journal.close()

    def steps(self, faults: Faults) -> list[tuple[str, Callable[[], str]]]:
        """Each is named as the fault that the checker should take it for."""
        first, *middle, last = self._nodes
        split, move = ("split", faults.split), ("move", faults.move)
        # It puts refusals at stake, but is sure to work only among nodes of one release.
        stall = ("stalled_split", faults.stalled_split)
        cold, clients = ColdRanges(self._caller), ("old_clients", self._try_clients)

        def restart(node: Node, release: str) -> tuple[str, Callable[[], str]]:
            return "restart", partial(self._switch, {node.name: release}, signal.SIGTERM)

        all_but_last = {node.name: "old" if node is last else "new" for node in self._nodes}
        return [
            ("cold_ranges", cold.make),
            clients,
            split,
            stall,
            ("kill_all", partial(self._switch, all_but_last, signal.SIGKILL)),
            split,
            ("cut_off", faults.cut_off),
            ("empty_disk", partial(self._empty, last)),
            move,
            ("backup", partial(self._back_up, "old")),
            ("checkpoint", partial(self._await_checkpoint, first)),
            ("kill", partial(self._switch, {first.name: "old"}, signal.SIGKILL)),
            *(restart(node, "old") for node in middle),
            # From here on, the upgrade as the manual gives it.
            restart(first, "new"),
            ("empty_disk", partial(self._empty, first)),
            ("backup", partial(self._back_up, "new")),
            *(restart(node, "new") for node in middle),
            move,
            clients,
            ("cold_ranges", partial(cold.merge, first)),
            restart(last, "new"),
            ("upgraded", self._await_new_format),
            clients,
            stall,
            ("backup", partial(self._back_up, "new")),
            ("restart", partial(self._try_to_go_back, first)),
            ("old_clients", self._check_bills),
        ]

    def _try_clients(self) -> str:
        with ThreadPoolExecutor() as threads:
            list(threads.map(OldClient.await_good_turn, self._clients))
            list(threads.map(OldClient.outlast_a_hold, self._clients))
        return f"{len(self._clients)} succeed, and then outlast a hold"

    def _check_bills(self) -> str:
        return "were billed their work: " + ", ".join(map(OldClient.check_bill, self._clients))

    def _command(self, node: Node, release: str) -> list[str]:
        arguments = [it for it in node.command[node.command.index("node") :] if it != _MERGE_SOON]
        return ["env", _SMALL_HEAP, str(self._launchers[release]), *arguments, _MERGE_SOON]

    def _switch(self, releases: dict[str, str], number: int) -> str:
        nodes = [node for node in self._nodes if node.name in releases]
        stop(nodes, number)
        for node in nodes:
            node.command = self._command(node, releases[node.name])
            node.start()
        return ", ".join(f"{name} on the {release} release" for name, release in releases.items())

    def _empty(self, node: Node) -> str:
        """It is then filled by the other release's snapshots."""
        stop([node])
        shutil.rmtree(node.data)
        node.start()
        return node.name

    def _await_checkpoint(self, node: Node) -> str:
        """The old release has not run long enough, on its large heap, to have left one."""
        await_that((node.data / "checkpoint").exists, f"{node.name} wrote no checkpoint")
        return node.name

    def _await_new_format(self) -> str:
        await_that(
            lambda: all(_NEW_FORMAT in node.log.read_text() for node in self._nodes),
            "the new format did not come into use",
        )
        time.sleep(2)  # So that calls are judged while ranges take it up.
        return "every node"

    def _back_up(self, release: str) -> str:
        """Always into one folder, as a scheduled job would."""
        launcher, url = self._launchers[release], f"--url=http://{self._nodes[0].address}"
        run = _run([str(launcher), "backup", str(self._folder / "backup"), url])
        if run.returncode != 0:
            raise NotRecovered(f"the {release} release's backup failed: {run.stderr}")
        return f"by the {release} release"

    def _try_to_go_back(self, node: Node) -> str:
        stop([node], signal.SIGTERM)
        run = _run(self._command(node, "old"))
        if run.returncode == 0 or "start a newer one" not in run.stderr:
            raise NotRecovered(f"the old release did not refuse the new format: {run.stderr}")
        node.start()
        return f"{node.name}, which the old release now refuses"


def _run(command: list[str]) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run(
            command, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False
        )
    except subprocess.TimeoutExpired as late:
        raise NotRecovered(f"{' '.join(command)} did not end") from late
