"""Callers that each charge in a loop. Usage: charge.py URLS SECONDS CALLERS async|blocking"""

import asyncio
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tallyhall import Answer, AsyncClient, Client

WARM_UP_SECONDS = 2
URLS, SECONDS, CALLERS = sys.argv[1].split(","), float(sys.argv[2]), int(sys.argv[3])
KIND = sys.argv[4]
WORKSPACE = str(uuid.uuid4())
START = time.perf_counter() + WARM_UP_SECONDS
END = START + SECONDS

# When each call ended, and how long it took.
ends: list[float] = []
waits: list[float] = []
cpu_at_start: list[float] = []


def note(answer: Answer, began: float) -> None:
    if not answer.allowed:
        raise RuntimeError(answer)
    now = time.perf_counter()
    if now >= START and not cpu_at_start:
        cpu_at_start.append(time.process_time())
    ends.append(now)
    waits.append(now - began)


def blocking_caller(client: Client) -> None:
    while (began := time.perf_counter()) < END:
        note(client.charge(WORKSPACE, {"tokens": 1}), began)


async def async_caller(client: AsyncClient) -> None:
    while (began := time.perf_counter()) < END:
        note(await client.charge(WORKSPACE, {"tokens": 1}), began)


async def async_callers() -> None:
    async with AsyncClient(URLS) as client:
        await asyncio.gather(*(async_caller(client) for _ in range(CALLERS)))


with Client(URLS) as client:
    assert client.put_limit(WORKSPACE, "tokens", 10**15, "lifetime")
    if KIND == "async":
        asyncio.run(async_callers())
    else:
        with ThreadPoolExecutor(CALLERS) as threads:
            list(threads.map(blocking_caller, [client] * CALLERS))
    cpu = time.process_time() - cpu_at_start[0]
    [usage] = client.usage(WORKSPACE).usage or []
assert usage.used == len(waits), f"{len(waits)} were allowed, but {usage.used} charged"

ms = sorted(wait * 1000 for end, wait in zip(ends, waits, strict=True) if START <= end < END)
print(
    f"Python {KIND}, {CALLERS} at once: {len(ms) / SECONDS:.0f} decisions/s,",
    f"p50 {ms[len(ms) // 2]:.2f} ms, p99 {ms[len(ms) * 99 // 100]:.2f} ms,",
    f"{cpu / len(ms) * 1e6:.0f} us of CPU each",
)
