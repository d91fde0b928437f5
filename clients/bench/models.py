"""Times priced streams and unchecked scopes, few and many. Usage: models.py URLS UNUSED_URL"""

import os
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tallyhall import Client, ModelCall, PriceList, Unchecked

URLS, AWAY, WORKSPACE = sys.argv[1].split(","), sys.argv[2], str(uuid.uuid4())
PRICES = PriceList("money", "1", {"m": {"input_tokens": 10**6, "output_tokens": 10**6}}).of("m")
STEP = {"output_tokens": 500}
client = Client(URLS)
for meter in ("money", "input_tokens", "output_tokens", "tokens"):
    assert client.put_limit(WORKSPACE, meter, 10**15, "lifetime")


def used(meter: str) -> int:
    return next(row.used for row in client.usage(WORKSPACE).usage or [] if row.name == meter)


def time_stream(chunks: int) -> None:
    before, began = used("money"), time.perf_counter()
    with client.stream_reservation(WORKSPACE, STEP, prices=PRICES, grow_by=STEP) as hold:
        stream = hold.until(["word"] * chunks, ModelCall(hold).heard)
    assert sum(1 for _ in stream) == chunks
    print(f"Python: a stream of {chunks} chunks, {(time.perf_counter() - began) * 1e3:.1f} ms")
    assert used("money") - before == chunks


def time_outage(scopes: int, folder: Path) -> None:
    def work(_: int) -> None:
        with away.stream_reservation(WORKSPACE, {"tokens": 1}, unchecked_after=0.1) as hold:
            hold.use("tokens", 1)

    before, settings = used("tokens"), Unchecked({"tokens": scopes}, folder)
    with Client(AWAY, unchecked=settings) as away, ThreadPoolExecutor(200) as threads:
        began = time.perf_counter()
        list(threads.map(work, range(scopes)))
        served = time.perf_counter() - began
    for file in folder.iterdir():
        os.utime(file, (0, 0))
    began = time.perf_counter()
    with Client(URLS, unchecked=settings):
        while any(folder.iterdir()):
            time.sleep(0.02)
        settled = time.perf_counter() - began
    print(f"Python: {scopes} unchecked scopes served in {served:.2f} s, settled in {settled:.2f} s")
    assert used("tokens") - before == scopes


for count in (10, 10, 100_000):
    time_stream(count)
for count in (1, 5_000):
    with tempfile.TemporaryDirectory() as spool:
        time_outage(count, Path(spool))
