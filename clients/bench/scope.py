"""Callers that each run short scopes. Usage: scope.py URLS SECONDS CALLERS async|blocking"""

import asyncio
import statistics
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tallyhall import AsyncClient, Client

URLS, SECONDS, CALLERS = sys.argv[1].split(","), float(sys.argv[2]), int(sys.argv[3])
KIND, WORKSPACE = sys.argv[4], str(uuid.uuid4())
waits: list[float] = []


def blocking_caller(client: Client) -> None:
    while (began := time.perf_counter()) < end:
        with client.stream_reservation(WORKSPACE, {"tokens": 100}) as hold:
            hold.use("tokens", 1)
        waits.append(time.perf_counter() - began)


async def async_caller(client: AsyncClient) -> None:
    while (began := time.perf_counter()) < end:
        async with client.stream_reservation(WORKSPACE, {"tokens": 100}) as hold:
            hold.use("tokens", 1)
        waits.append(time.perf_counter() - began)


async def async_callers() -> None:
    async with AsyncClient(URLS) as client:
        await asyncio.gather(*(async_caller(client) for _ in range(CALLERS)))


with Client(URLS) as client:
    assert client.put_limit(WORKSPACE, "tokens", 10**15, "lifetime")
    end, cpu = time.perf_counter() + SECONDS, time.process_time()
    if KIND == "async":
        asyncio.run(async_callers())
    else:
        with ThreadPoolExecutor(CALLERS) as threads:
            list(threads.map(blocking_caller, [client] * CALLERS))
    cpu = time.process_time() - cpu
    [usage] = client.usage(WORKSPACE).usage or []
assert usage.used == len(waits), f"{len(waits)} scopes ran, but {usage.used} were billed"
print(
    f"Python {KIND}, {CALLERS} at once: {len(waits) / SECONDS:.0f} scopes/s,",
    f"p50 {statistics.median(waits) * 1000:.2f} ms, {cpu / len(waits) * 1e6:.0f} us of CPU each",
)
