"""Makes the scenarios' calls through the Python client: the async one if given `async`."""

import asyncio
import dataclasses
import functools
import inspect
import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from datetime import datetime
from pathlib import Path
from typing import Any

from tallyhall import AsyncClient, Client, Override, Refused

IS_ASYNC = sys.argv[1:] == ["async"]


@functools.cache
def connect(token: str, timeout_ms: int) -> Any:
    kind = AsyncClient if IS_ASYNC else Client
    return kind(
        os.environ["NODES"].split(","), token=token, ca=os.environ["CA"], timeout=timeout_ms / 1000
    )


async def finish(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


def wait_at(gate: Path) -> bool:
    (gate / "reached").mkdir(exist_ok=True)
    return not (gate / "open").exists()


async def work_for_ever(hold: Any, marks: Path, *, rests: bool) -> None:
    """A token every 10 ms, each with a byte in the file."""
    file = os.open(marks, os.O_WRONLY | os.O_CREAT)
    while True:
        hold.use("tokens", 1)
        os.write(file, b".")
        until = time.monotonic() + 0.01
        if rests:
            await asyncio.sleep(0.01)
        while time.monotonic() < until:
            pass


def cancel_after(seconds: float) -> None:
    """As a cancelled task for the async client, and as Ctrl-C for the blocking one."""
    task = asyncio.current_task()
    assert task
    if IS_ASYNC:
        task.get_loop().call_later(seconds, task.cancel)
    else:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.setitimer(signal.ITIMER_REAL, seconds)


def drain(hold: Any) -> None:
    time.sleep(3)
    hold.use("tokens", 1)
    sys.exit()


def remaining(hold: Any) -> int | None:
    return next((each.remaining for each in hold.usage or [] if each.name == "tokens"), None)


async def scope(
    client: Any,
    steps: list[str],
    gate: str = "",
    cancel_after_ms: int = 0,
    streams: bool = False,
    logs: bool = False,
    **fields: Any,
) -> object:
    result: dict[str, object] = {"status": "returned", "ran": False}
    if cancel_after_ms:
        cancel_after(cancel_after_ms / 1000)
    try:
        async with AsyncExitStack() as stack:
            enter = stack.enter_async_context if IS_ASYNC else stack.enter_context
            reservation = client.stream_reservation if streams else client.reservation
            hold = await finish(enter(reservation(**fields)))
            result["ran"] = True
            before = remaining(hold)
            for step in steps:
                match step:
                    case "use":
                        hold.use("tokens", 1)
                    case "request":
                        hold.use("requests", 1)
                    case "drain":
                        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, drain, hold)
                    case "extend":
                        await finish(hold.extend(90))
                    case "wait":
                        while wait_at(Path(gate)):  # noqa: ASYNC110
                            await asyncio.sleep(0.01)
                    case "stream" | "spin":
                        await work_for_ever(hold, Path(gate) / "work", rests=step == "stream")
                    case "close":
                        await finish(client.aclose() if IS_ASYNC else client.close())
                    case "twin":
                        result["twin"] = await scope(client, [], **fields)
                    case _:
                        raise InterruptedError
    except Refused as refused:
        return result | {"status": refused.answer.status}
    except InterruptedError:
        return result | {"status": "failed"}
    except (asyncio.CancelledError, KeyboardInterrupt):
        return result | {"status": "cancelled"}
    if logs:
        result |= {"log": hold.log_lines, "decided_at": hold.decided_at.isoformat()}
    return result if before is None else result | {"remaining": [before, remaining(hold)]}


async def burst(client: Any, charges: list[Any]) -> object:
    """Makes the charges at once. The answers are in the order in which they came."""
    answers = []

    def blocking(fields: Any) -> None:
        answers.append(client.charge(**fields))

    async def awaited(fields: Any) -> None:
        answers.append(await client.charge(**fields))

    if IS_ASYNC:
        await asyncio.gather(*map(awaited, charges))
    else:
        with ThreadPoolExecutor(200) as threads:
            list(threads.map(blocking, charges))
    return [{"key": answer.key, "status": answer.status} for answer in answers]


async def run(call: str, token: str, timeout_ms: int, **fields: Any) -> object:
    client = connect(token, timeout_ms)
    if "ttl_ms" in fields:
        fields["ttl"] = fields.pop("ttl_ms") / 1000
    for name in fields.keys() & {"ended_from", "ended_before"}:
        fields[name] = datetime.fromisoformat(fields[name])
    if "overrides" in fields:
        fields["overrides"] = [Override(**each) for each in fields["overrides"]]
    if call == "burst":
        return await burst(client, fields["charges"])
    if call == "scope":
        return await scope(client, **fields)
    if "plan" in call:
        name = fields.pop("workspace")
        fields |= {} if call == "plans" else {"name": name}
    answer = await finish(getattr(client, call)(**fields))
    return dataclasses.asdict(answer) | {"allowed": answer.allowed}


async def main() -> None:
    """The loop runs between calls too, as it would in a server."""
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, sys.exit)
    lines: asyncio.Queue[str] = asyncio.Queue()

    def read() -> None:
        for line in open(0, encoding="utf-8"):  # noqa: SIM115
            loop.call_soon_threadsafe(lines.put_nowait, line)
        loop.call_soon_threadsafe(lines.put_nowait, "")

    threading.Thread(target=read, daemon=True).start()
    while line := await lines.get():
        answer = await asyncio.create_task(run(**json.loads(line)))
        print(json.dumps(answer, default=str), flush=True)


asyncio.run(main())
