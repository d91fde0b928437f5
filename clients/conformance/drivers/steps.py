"""Takes the tables' steps with the Python client: the async one if given `async`."""

import asyncio
import inspect
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, suppress
from typing import Any

import httpx
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter
from tallyhall import AsyncClient, Client, ModelCall, PriceList, Refused, Unbilled, Unchecked

IS_ASYNC = sys.argv[1:] == ["async"]
clients: dict[str, Any] = {}
scopes: dict[str, tuple[Any, AsyncExitStack]] = {}
streams: dict[str, Any] = {}
calls: dict[str, ModelCall] = {}
exporter, provider = InMemorySpanExporter(), TracerProvider()
provider.add_span_processor(SimpleSpanProcessor(exporter))
tracer = provider.get_tracer("test")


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
        tracer=tracer if "traced" in fields else None,
    )


async def open_scope(client: Any, fields: Any) -> object:
    options = {name: fields.get(name) for name in ("key", "subject", "labels", "grow_by")}
    options["unchecked_after"] = fields["after_ms"] / 1000 if "after_ms" in fields else None
    options["ttl"] = fields.get("ttl_ms", 60_000) / 1000
    stack = AsyncExitStack()
    enter = stack.enter_async_context if IS_ASYNC else stack.enter_context
    reservation = client.reservation if fields.get("plain") else client.stream_reservation
    try:
        if "model" in fields:
            prices = PriceList("money", "v1", {"large": fields["per_million"]})
            options["prices"] = prices.of(fields["model"])
        hold = await finish(enter(reservation(fields["workspace"], fields["amounts"], **options)))
    except Refused as refused:
        return {"result": refused.answer.status}
    except ValueError:
        return {"result": "error"}
    scopes[fields["scope"]] = hold, stack
    return {"result": "unchecked" if hold.unchecked else "checked", "key": hold.key}


async def chat(hold: Any, fields: Any) -> object:
    import openai

    sdk: Any = (openai.AsyncOpenAI if IS_ASYNC else openai.OpenAI)(
        base_url=fields["url"], api_key="none"
    )
    messages = [{"role": "user", "content": fields["prompt"]}]
    options = {"stream": True, "stream_options": {"include_usage": True}}
    if fields["model"] == "responses":
        reply = sdk.responses.create(model="responses", input=messages, stream=True)
    else:
        reply = sdk.chat.completions.create(model=fields["model"], messages=messages, **options)
    stream = await finish(reply)
    return hold.until(stream, ModelCall(hold, messages).openai)


async def read(stream: Any, count: int) -> str:
    try:
        for _ in range(count):
            if (await anext(stream, None) if IS_ASYNC else next(stream, None)) is None:
                return "ended"
    except Refused:
        return "stopped"
    except httpx.HTTPError:
        return "failed"
    return "ok"


async def trace(client: Any, fields: Any) -> object:
    workspace, amounts = fields["workspace"], fields["amounts"]

    async def call(key: str) -> None:
        with tracer.start_as_current_span(key):
            if fields["work"] == "scope":
                async with AsyncExitStack() as stack:
                    enter = stack.enter_async_context if IS_ASYNC else stack.enter_context
                    hold = await finish(
                        enter(client.stream_reservation(workspace, amounts, key=key))
                    )
                    hold.use("tokens", 1)
                    while not any('"answered"' not in line for line in hold.log_lines):  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
            elif fields["work"] == "usage":
                await finish(client.usage(workspace))
            else:
                await finish(client.charge(workspace, amounts, key=key))

    exporter.clear()
    keys = [f"caller {index}" for index in range(fields["callers"])]
    if IS_ASYNC:
        await asyncio.gather(*map(call, keys))
    else:
        with ThreadPoolExecutor(len(keys)) as threads:
            list(threads.map(asyncio.run, map(call, keys)))
    spans: Any = exporter.get_finished_spans()
    return [
        {
            "id": it.context.span_id,
            "parent": it.parent and it.parent.span_id,
            "name": it.name,
            "attributes": dict(it.attributes),
            "is_client": it.kind.name == "CLIENT",
            "failed": not it.status.is_ok,
        }
        for it in spans
    ]


async def take_in_scope(hold: Any, stack: AsyncExitStack, fields: Any) -> object:
    match fields["step"]:
        case "use":
            for meter, amount in fields["amounts"].items():
                hold.use(meter, amount)
        case "estimate" | "set" as how:
            getattr(hold, how)(fields["amounts"])
        case "chat":
            streams[fields["stream"]] = await chat(hold, fields)
        case "call":
            calls[fields["scope"]] = ModelCall(hold, fields["prompt"])
        case "heard":
            calls[fields["scope"]].heard(fields["text"])
        case "used":
            calls[fields["scope"]].used(*fields["usage"])
        case "lines":
            return hold.log_lines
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
        case "trace", _:
            return await trace(client, fields)
        case "read", _:
            return await read(streams[fields["stream"]], fields["count"])
        case "hang_up", _:
            stream = streams[fields["stream"]]
            await finish(stream.aclose() if IS_ASYNC else stream.close())
            return "ok"
        case _, None:
            try:
                return await take_in_scope(*scopes[fields["scope"]], fields)
            except Refused as refused:
                return refused.answer.status
            except ValueError:
                return "error"
        case "close", caller:
            try:
                await finish(caller.aclose() if IS_ASYNC else caller.close())
            except Unbilled as unbilled:
                return [bill.workspace for bill in unbilled.bills]
            return []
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
