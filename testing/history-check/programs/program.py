"""Makes the call on each line of its input through the Python client, and prints the answer."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

from tallyhall import Client, PriceList, Refused, Unchecked

Json = dict[str, Any]
URLS, SPOOL, CAP = sys.argv[1].split(","), sys.argv[2], int(sys.argv[3])
METER = "tokens"
FIELDS = ("status", "replayed", "decided_at", "hold", "expires_at", "message")
printing = threading.Lock()


def decide(client: Client, call: Json) -> Json:
    options = {it: call[it] for it in call.keys() & {"key", "amounts", "subject", "finish_only"}}
    if "ttl_ms" in call:
        options["ttl"] = call["ttl_ms"] / 1000
    if "amounts" in call:
        options["first_sent_at"] = datetime.fromisoformat(call["first_sent_at"])
    answer = getattr(client, call["op"])(call["workspace"], **options)
    return {it: value for it in FIELDS if (value := getattr(answer, it)) is not None}


def scope(client: Client, call: Json) -> Json:
    out: Json = {"status": "ok", "done": 0}
    step = {METER: call["step"]}
    try:
        with client.stream_reservation(
            call["workspace"],
            step,
            ttl=call["ttl_ms"] / 1000,
            unchecked_after=call["wait_ms"] / 1000,
            prices=PriceList("money", "1", {"model": {METER: call["price"]}}).of("model"),
            grow_by=step,
        ) as hold:
            out |= {"key": hold.key, "unchecked": hold.unchecked}
            for chunk in call["chunks"]:
                out["done"] += chunk
                hold.use(METER, chunk)
                time.sleep(call["pause_ms"] / 1000)
    except Refused as refused:
        out["status"] = refused.answer.status
    return out


def answer(client: Client, call: Json) -> None:
    try:
        out = (scope if call["op"] == "scope" else decide)(client, call)
    except Exception as failure:
        out = {"status": "threw", "message": repr(failure)}
    with printing:
        print(json.dumps(out | {"id": call["id"]}, default=datetime.isoformat))


clients: dict[int, Client] = {}
with ThreadPoolExecutor(200) as threads:
    for call in map(json.loads, sys.stdin):
        if (ms := call["timeout_ms"]) not in clients:
            unchecked = None if ms < 1000 else Unchecked({METER: CAP}, SPOOL)
            clients[ms] = Client(URLS, timeout=ms / 1000, unchecked=unchecked)
        threads.submit(answer, clients[ms], call)
for client in clients.values():
    client.close()
