"""Programs that use the earlier release's own three clients, and run through a whole upgrade."""

import signal
import subprocess
from collections import Counter
from pathlib import Path

from .caller import PATIENCE_SECONDS, Caller
from .cluster import Node, NotRecovered, await_that

_GOOD_TURN = {"put ok", "read ok", "charge allowed", "scope ok"}
# A fault may cause these too. A scope is refused as `allowed` if its hold expired on the way.
_EXCUSED = {"charge voided", "scope voided", "scope allowed", "scope expired"} | {
    f"{call} {status}"
    for call in ("put", "read", "scope")
    for status in ("moving", "busy", "unknown")
}


def commands(installed: Path, nodes: list[Node]) -> dict[str, list[str]]:
    """For the folder that testing/upgrade/run or run-all fills."""
    urls = ",".join(f"http://{node.address}" for node in nodes)
    seeds = ",".join(node.binary for node in nodes)
    java = [f"{installed}/java", "-Xmx128m", "-cp", f"{installed}/lib/*"]
    return {
        "java": [*java, f"{installed}/Program.java", seeds],
        "python": [f"{installed}/python/bin/python", "-u", f"{installed}/program.py", urls],
        "typescript": ["node", f"{installed}/program.mjs", urls],
    }


class OldClient:
    """Its workspace has the name of its language."""

    def __init__(self, language: str, command: list[str], folder: Path, caller: Caller) -> None:
        self._language, self._caller = language, caller
        self._workspace = {"workspace": language}
        for meter in ("calls", "tokens"):
            limit = {"name": meter, "limit": 10**9, "period": "lifetime", "key": "first " + meter}
            caller.insist("put", self._workspace | limit)
        self._output = folder / f"{language}.out"
        with self._output.open("w") as output, (folder / f"{language}.log").open("w") as log:
            self._process = subprocess.Popen(
                [*command, language], stdin=subprocess.PIPE, stdout=output, stderr=log
            )

    def await_good_turn(self) -> None:
        seen = len(self._lines())
        await_that(
            lambda: _GOOD_TURN.issubset(self._lines()[seen:]),
            f"the old {self._language} client no longer succeeds",
        )

    def outlast_a_hold(self) -> None:
        """Its commit is then refused, so it records the work under another key."""
        await_that(self._expires_if_frozen, f"no hold of the old {self._language} client expired")

    def check_bill(self) -> str:
        try:
            self._process.communicate(timeout=PATIENCE_SECONDS)
        except subprocess.TimeoutExpired as late:
            raise NotRecovered(f"the old {self._language} client does not close") from late
        lines = Counter("token" if it.startswith("token ") else it for it in self._lines())
        work = {"calls": lines["charge allowed"], "tokens": lines.pop("token", 0)}
        usage = self._caller.insist("usage", self._workspace).answer["usage"]
        billed = {row["name"]: row["used"] + row["overage"] for row in usage}
        if self._process.returncode or billed != work or set(lines) - _GOOD_TURN - _EXCUSED:
            raise NotRecovered(
                f"the old {self._language} client did {work}, was billed {billed}, "
                f"saw {dict(lines)} and exited with {self._process.returncode}"
            )
        return f"{self._language} {billed}"

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _lines(self) -> list[str]:
        return self._output.read_text().split("\n")[:-1]

    def _expires_if_frozen(self) -> bool:
        self._process.send_signal(signal.SIGSTOP)
        try:
            *_, key = (it.split()[1] for it in self._lines() if it.startswith("token "))
            await_that(lambda: self._hold(key) != "open", f"the hold of {key} never ends")
            return self._hold(key) == "expired"
        finally:
            self._process.send_signal(signal.SIGCONT)

    def _hold(self, key: str) -> object:
        return self._caller.insist("lookup", self._workspace | {"key": key}).answer.get("hold")
