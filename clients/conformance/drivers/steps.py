"""Takes the tables' steps with the Python client: the async one if given `async`."""

import asyncio
import inspect
import json
import os
import sys
from contextlib import AsyncExitStack, suppress
from typing import Any

from tallyhall import AsyncClient, Client, Refused, Unchecked

IS_ASYNC = sys.argv[1:] == ["async"]
clients: dict[str, Any] = {}
scopes: dict[str, tuple[Any, AsyncExitStack]] = {}


async def finish(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


def connect(fields: Any) -> object:
    def append(bill: str) -> None:
        with open(fields["file"], "a", encoding="utf-8") as file:
            print(bill, file=file)

    at_most = fields.get("at_most")
    return (AsyncClient if IS_ASYNC else Client)(
        os.environ["NODES"].split(","),
        token=os.environ["TOKEN"],
        ca=os.environ["CA"],
        timeout=fields["timeout_ms"] / 1000,
        unchecked=at_most and Unchecked(at_most, fields.get("folder", append)),
    )


async def open_scope(client: Any, fields: Any) -> object:
    options = {name: fields.get(name) for name in ("key", "subject", "labels")}
    options["unchecked_after"] = fields["after_ms"] / 1000 if "after_ms" in fields else None
    stack = AsyncExitStack()
    enter = stack.enter_async_context if IS_ASYNC else stack.enter_context
    reservation = client.reservation if fields.get("plain") else client.stream_reservation
    try:
        hold = await finish(enter(reservation(fields["workspace"], fields["amounts"], **options)))
    except Refused as refused:
        return {"result": refused.answer.status}
    except ValueError:
        return {"result": "error"}
    scopes[fields["scope"]] = hold, stack
    return {"result": "unchecked" if hold.unchecked else "checked", "key": hold.key}


async def take_in_scope(hold: Any, stack: AsyncExitStack, fields: Any) -> object:
    match fields["step"]:
        case "use":
            for meter, amount in fields["amounts"].items():
                hold.use(meter, amount)
        case "end":
            await stack.aclose()
        case "fail":
            with suppress(InterruptedError):
                async with stack:
                    raise InterruptedError
    return "ok"


async def take(fields: Any) -> object:
    client, workspace = clients.get(fields.get("client")), fields.get("workspace")
    match fields["step"], client:
        case "client", _:
            clients[fields["client"]] = connect(fields)
            return "ok"
        case "open", _:
            return await open_scope(client, fields)
        case _, None:
            try:
                return await take_in_scope(*scopes[fields["scope"]], fields)
            except Refused as refused:
                return refused.answer.status
            except ValueError:
                return "error"
        case "charge", caller:
            answer = caller.charge(workspace, fields["amounts"], subject=fields.get("subject"))
        case "suspend", caller:
            answer = caller.put_workspace(workspace, suspended=True)
        case _, caller:
            answer = caller.settle(fields["bill"])
    return (await finish(answer)).status


async def main() -> None:
    while line := await asyncio.to_thread(sys.stdin.readline):
        print(json.dumps(await take(json.loads(line))), flush=True)


asyncio.run(main())
