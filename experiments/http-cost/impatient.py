"""The same as impatient.mjs, with the async Python client. Usage: URLS SECONDS CALLS_A_SECOND"""

import asyncio
import random
import sys
import time
import uuid
from collections import Counter
from collections.abc import Awaitable, Callable

from tallyhall import Answer, AsyncClient

URLS, SECONDS, RATE = sys.argv[1].split(","), int(sys.argv[2]), int(sys.argv[3])
WORKSPACE = str(uuid.uuid4())
counts: Counter[str] = Counter()
waits: list[float] = []


async def insist(call: Callable[[], Awaitable[Answer]]) -> Answer:
    pause = 0.01
    while True:
        counts["tries"] += 1
        answer = await call()
        if answer.status not in ("busy", "moving", "unknown"):
            return answer
        await asyncio.sleep(random.random() * pause)
        pause = min(2 * pause, 1)


async def work(client: AsyncClient) -> None:
    key, began = str(uuid.uuid4()), time.monotonic()
    held = await insist(lambda: client.reserve(WORKSPACE, {"tokens": 1}, key=key))
    waits.append(time.monotonic() - began)
    if held.allowed:
        assert (await insist(lambda: client.commit(WORKSPACE, key))).status == "committed"
        counts["used"] += 1


async def main() -> None:
    async with AsyncClient(URLS) as patient, AsyncClient(URLS, timeout=0.1) as client:
        await patient.put_limit(WORKSPACE, "tokens", limit=10**15, period="lifetime")
        sys.addaudithook(lambda event, _: counts.update(["connections"] * (event == "socket.connect")))
        calls: list[asyncio.Task[None]] = []
        start = time.monotonic()
        while len(calls) < SECONDS * RATE:
            while len(calls) < (time.monotonic() - start) * RATE:
                calls.append(asyncio.create_task(work(client)))
            await asyncio.sleep(0.002)
        await asyncio.gather(*calls)
        assert (await patient.usage(WORKSPACE)).usage[0].used == counts["used"]
    waits.sort()
    p50, p99 = (round(1_000 * waits[int(len(waits) * share)]) for share in (0.5, 0.99))
    print({"calls": len(calls), **counts, "p50": p50, "p99": p99})


asyncio.run(main())
