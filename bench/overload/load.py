"""The judge's programs for the real Python client. See Load.java for the orders and the counts."""

import asyncio
import collections
import gc
import json
import random
import sys
import time
import uuid
from collections.abc import Callable

from tallyhall import AsyncClient


class Run:
    def __init__(self, order: str, processes: int, callers: int, urls: list[str]) -> None:
        timeout_ms, in_flight, self.give_up_ms, seconds, *rates = map(float, order.split())
        self.rates = [(rates[i] * 1000, rates[i + 1] / processes) for i in range(0, len(rates), 2)]
        self.clients = [
            AsyncClient(urls, timeout=timeout_ms / 1000) for _ in range(-(-callers // processes))
        ]
        self.end_ms, self.is_closed_loop = round(seconds * 1000), in_flight > 0
        self.counts: dict[str, list[int]] = collections.defaultdict(
            lambda: [0] * (self.end_ms // 100)
        )
        self.timers: dict[int, list[Callable[[], None]]] = collections.defaultdict(list)
        self.tasks: set[asyncio.Task[None]] = set()
        self.zero, self.room = time.monotonic(), int(in_flight) // processes
        self.fired = self.backlog = self.doubt = 0

    def now(self) -> float:
        return (time.monotonic() - self.zero) * 1000

    def count(self, name: str, n: int = 1) -> None:
        if self.fired < self.end_ms:
            self.counts[name][self.fired // 100] += n

    def after(self, ms: float, task: Callable[[], None]) -> None:
        self.timers[max(self.fired + 1, int(self.now() + ms))].append(task)

    def arrive(self) -> None:
        self.count("offered")
        op = "reserve" if random.random() < 0.4 else "charge"
        Job(self, op, uuid.uuid4().hex, random.choice(self.clients))

    async def go(self) -> None:
        next_arrival = 0.0
        while self.fired < self.end_ms:
            await asyncio.sleep(0.001)
            until = min(int(self.now()), self.end_ms)
            while self.fired < until:
                self.count("lag_ms", until - self.fired - 1)
                self.counts["backlog"][self.fired // 100] = self.backlog
                self.fired += 1
                if self.fired == self.end_ms:
                    break
                for task in self.timers.pop(self.fired, ()):
                    task()
                rate = next((r for at, r in reversed(self.rates) if at <= self.fired), 0)
                while rate > 0 and next_arrival < self.fired:
                    next_arrival += random.expovariate(rate / 1000)
                    self.arrive()
            while self.room > 0 and self.fired < self.end_ms:
                self.room -= 1
                self.arrive()
        self.counts["doubt"][0] = self.doubt
        print(json.dumps(self.counts), flush=True)


class Job:
    """One key's charge, reserve or commit, which is tried until it is heard."""

    def __init__(self, run: Run, op: str, key: str, client: AsyncClient) -> None:
        self.run, self.op, self.key, self.client = run, op, key, client
        self.born, self.pause_ms, self.lost = run.now(), 10, False
        run.backlog += 1
        self.send()

    def send(self) -> None:
        run = self.run
        if 0 < run.give_up_ms <= run.now() - self.born:
            run.backlog -= 1
            run.count("gave_up")
            return
        run.count("tries")
        run.doubt += self.op != "reserve" and not self.lost
        task = asyncio.create_task(self.call())
        run.tasks.add(task)
        task.add_done_callback(run.tasks.discard)

    async def call(self) -> None:
        run, op = self.run, self.op
        if op == "commit":
            answer = await self.client.commit("hot", self.key)
        elif op == "reserve":
            ttl = run.end_ms / 1000 + 2
            answer = await self.client.reserve("hot", {"t": 1}, key=self.key, ttl=ttl)
        else:
            answer = await self.client.charge("hot", {"t": 1}, key=self.key)
        status = answer.status
        refused = status in ("busy", "moving")
        self.lost = status == "unknown" or (self.lost and refused)
        run.doubt -= op != "reserve" and not self.lost
        if refused or self.lost or status == "voided":
            is_unsent = "in the client" in (answer.message or "")
            run.count(status if not refused else "unsent" if is_unsent else "refused")
            self.key = uuid.uuid4().hex if status == "voided" else self.key
            run.after(max(answer.retry_after_ms or 0, random.random() * self.pause_ms), self.send)
            self.pause_ms = min(2 * self.pause_ms, 1000)
            return
        run.backlog -= 1
        run.count("odd", status not in ("allowed", "committed"))
        run.count("billed", op != "reserve")
        if op == "commit":
            run.count("confirmed")
            return
        run.count("decided")
        run.count("wait_ms", round(run.now() - self.born))
        run.count("within_100ms", run.now() - self.born <= 100)
        run.room += run.is_closed_loop
        if op == "reserve":
            run.after(200, self.commit)

    def commit(self) -> None:
        Job(self.run, "commit", self.key, self.client)


def main() -> None:
    processes, callers, urls = sys.argv[1:]
    # A full collection of a backlog's objects would be timeouts of the generator's own making.
    gc.disable()
    print("ready", flush=True)
    for order in sys.stdin:
        gc.collect()
        run = Run(order, int(processes), int(callers), [f"http://{it}" for it in urls.split(",")])
        asyncio.run(run.go())


if __name__ == "__main__":
    main()
