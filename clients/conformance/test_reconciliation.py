"""The example gateway under cancels, duplicates, overshoot and restarts, against its own log.

`RECONCILE_ROUNDS` repeats the faults, and `pytest -s` shows the figures.
"""

import os
import random
import signal
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx
from cluster import Cluster, eventually
from gateway import Gateway

ROUNDS = int(os.environ.get("RECONCILE_ROUNDS", "1"))
CALLERS = 12
LONGER_THAN_A_HOLD = 4


@dataclass
class Reply:
    workspace: str
    key: str
    ending: str
    tokens: int


class Callers:
    """They ask for too few tokens, reuse keys, and hang up before or during the reply."""

    def __init__(self, gateway: Gateway, workspaces: list[str]) -> None:
        self.gateway = gateway
        self.workspaces = workspaces
        self.replies: list[Reply] = []
        self.stopped = threading.Event()
        self._newest = (workspaces[0], "first")

    def run(self, seed: int) -> None:
        dice = random.Random(seed)
        with httpx.Client() as http:
            while not self.stopped.wait(dice.uniform(0, 0.03)):
                if dice.random() > 0.2:
                    self._newest = (dice.choice(self.workspaces), uuid.uuid4().hex)
                self.replies.append(self._ask(http, dice, *self._newest))

    def _ask(self, http: httpx.Client, dice: random.Random, workspace: str, key: str) -> Reply:
        prompt = "w " * dice.randrange(40) + dice.choices(["", "crash", "error"], [18, 1, 1])[0]
        query = {"workspace": workspace, "prompt": prompt, "max_tokens": "10"}
        patience = dice.choices([60, dice.uniform(0.001, 0.03)], [9, 1])[0]
        enough = dice.choices([100, dice.randrange(1, 20)], [4, 1])[0]
        reply = Reply(workspace, key, "whole", 0)
        try:
            with http.stream(
                "GET",
                self.gateway.chat,
                params=query,
                headers={"Idempotency-Key": key},
                timeout=patience,
            ) as stream:
                if stream.status_code != 200:
                    return Reply(workspace, key, str(stream.status_code), 0)
                for text in stream.iter_text():
                    reply.tokens += text.count("w")
                    if reply.tokens >= enough:
                        reply.ending = "cancelled"
                        break
        except httpx.TimeoutException:
            reply.ending = "cancelled"
        except httpx.TransportError:
            reply.ending = "broken"
        return reply


def faults(cluster: Cluster, gateway: Gateway) -> list[Callable[[str], None]]:
    def restart_gateway(number: int, down_seconds: float = 0) -> None:
        gateway.stop(number)
        time.sleep(down_seconds)
        gateway.start(MODEL_URL=gateway.model_url)

    def restart_leader(workspace: str) -> None:
        with cluster.killed(cluster.leader_of(workspace)):
            time.sleep(1)

    def restart_all_nodes(_: str) -> None:
        with cluster.killed(*cluster.nodes):
            time.sleep(LONGER_THAN_A_HOLD)

    return [
        lambda _: restart_gateway(signal.SIGTERM),
        lambda _: restart_gateway(signal.SIGKILL),
        lambda _: restart_gateway(signal.SIGKILL, LONGER_THAN_A_HOLD),
        restart_leader,
        restart_all_nodes,
    ]


def run_through(cluster: Cluster, gateway: Gateway, fault: Callable[[str], None]) -> Callers:
    """One workspace soon fills its minute, and the other keeps streams open for the fault."""
    tight, roomy = uuid.uuid4().hex, uuid.uuid4().hex
    for workspace, per_minute in ((tight, 150), (roomy, 10**9)):
        cluster.put(workspace, "tokens", 10**9, "lifetime", "tokens")
        cluster.put(workspace, "tpm", per_minute, "minute", "tokens")
    cluster.post("/v1/admin/split", workspace=tight, ways=2)
    callers = Callers(gateway, [tight, roomy])
    with ThreadPoolExecutor(CALLERS) as threads:
        running = [threads.submit(callers.run, random.getrandbits(32)) for _ in range(CALLERS)]
        try:
            eventually(lambda: sum(reply.tokens > 0 for reply in callers.replies) > 30)
            fault(roomy)
            time.sleep(1)
        finally:
            callers.stopped.set()
    for caller in running:
        caller.result()
    return callers


def billed(cluster: Cluster, workspace: str, since: datetime) -> Counter[str]:
    """Each figure of each limit, such as `tpm.used`, summed over its periods."""
    minutes = (datetime.now(UTC) - since) // timedelta(minutes=1)
    rows = [cluster.usage(workspace)["tokens"]]
    for minute in range(minutes + 1):
        at = since + timedelta(minutes=minute)
        usage = cluster.usage(workspace, at=at.isoformat())
        # The limit may have been put only once the first minute was over.
        if minute > 0 or "tpm" in usage:
            rows.append(usage["tpm"])
    figures: Counter[str] = Counter()
    for row in rows:
        figures.update({f"{row['name']}.{name}": row[name] for name in ("used", "overage", "held")})
    return figures


def reconcile(
    cluster: Cluster, gateway: Gateway, callers: Callers, since: datetime
) -> Counter[str]:
    totals: Counter[str] = Counter()
    for workspace in callers.workspaces:

        def differences(workspace: str = workspace) -> list[int]:
            figures = billed(cluster, workspace, since)
            logged = sum(n for (w, _), n in gateway.delivered().items() if w == workspace)
            work = [
                figures[f"{name}.used"] + figures[f"{name}.overage"] for name in ("tokens", "tpm")
            ]
            return [work[0] - logged, work[1] - logged, figures["tokens.held"], figures["tpm.held"]]

        eventually(lambda: differences() == [0, 0, 0, 0])
        totals += billed(cluster, workspace, since)

    logged = gateway.delivered()
    served = [reply for reply in callers.replies if reply.tokens]
    assert len({(reply.workspace, reply.key) for reply in served}) == len(served)
    for reply in served:
        key = f"chat:{reply.key}"
        unread = logged[reply.workspace, key] - reply.tokens
        # A kill can fall between a token and its line in the log.
        assert unread == 0 if reply.ending == "whole" else unread >= -1, reply
        found = cluster.post("/v1/lookup", workspace=reply.workspace, key=key)
        assert found.get("billed", {}).get("tokens", 0) == logged[reply.workspace, key], reply
        totals.update(expired=int(found["hold"] == "expired"), received=reply.tokens)
    totals.update(reply.ending for reply in callers.replies)
    return totals


def test_used_and_overage_are_what_the_gateway_delivered(cluster: Cluster, tmp_path: Path) -> None:
    totals: Counter[str] = Counter()
    with closing(Gateway(cluster, tmp_path)) as gateway:
        gateway.start(MODEL_URL=gateway.model_url)
        for fault in faults(cluster, gateway) * ROUNDS:
            since = datetime.now(UTC).replace(second=0, microsecond=0)
            totals += reconcile(cluster, gateway, run_through(cluster, gateway, fault), since)
        gateway.stop(signal.SIGTERM)
        delivered = gateway.delivered().total()
    print(f"delivered {delivered}: {dict(sorted(totals.items()))}")
    assert totals["tokens.used"] == totals["tpm.used"] + totals["tpm.overage"] == delivered
    for seen in ("whole", "cancelled", "broken", "409", "429", "expired", "tpm.overage"):
        assert totals[seen] > 0, f"the run had no {seen}"
