"""Makes the scenarios' calls through the Python client: the async one if given `async`."""

import asyncio
import dataclasses
import functools
import inspect
import json
import os
import sys
from contextlib import AsyncExitStack
from typing import Any

from tallyhall import AsyncClient, Client, Refused

IS_ASYNC = sys.argv[1:] == ["async"]


@functools.cache
def connect(token: str, timeout_ms: int) -> Any:
    kind = AsyncClient if IS_ASYNC else Client
    return kind(
        os.environ["NODES"].split(","), token=token, ca=os.environ["CA"], timeout=timeout_ms / 1000
    )


async def finish(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def scope(client: Any, steps: list[str], **fields: Any) -> object:
    ran = False
    try:
        async with AsyncExitStack() as stack:
            enter = stack.enter_async_context if IS_ASYNC else stack.enter_context
            hold = await finish(enter(client.reservation(**fields)))
            ran = True
            for step in steps:
                match step:
                    case "use":
                        hold.use("tokens", 1)
                    case "extend":
                        await finish(hold.extend(90))
                    case "sleep":
                        await asyncio.sleep(1)
                    case _:
                        raise InterruptedError
    except Refused as refused:
        return {"status": refused.answer.status, "ran": ran}
    except InterruptedError:
        return {"status": "failed", "ran": ran}
    return {"status": "returned", "ran": ran}


async def run(call: str, token: str, timeout_ms: int, **fields: Any) -> object:
    client = connect(token, timeout_ms)
    if "ttl_ms" in fields:
        fields["ttl"] = fields.pop("ttl_ms") / 1000
    if call == "scope":
        return await scope(client, **fields)
    if call == "put_limit":
        fields["period"] = "lifetime"
    answer = await finish(getattr(client, call)(**fields))
    return dataclasses.asdict(answer) | {"allowed": answer.allowed}


with asyncio.Runner() as runner:
    for line in sys.stdin:
        print(json.dumps(runner.run(run(**json.loads(line))), default=str), flush=True)
