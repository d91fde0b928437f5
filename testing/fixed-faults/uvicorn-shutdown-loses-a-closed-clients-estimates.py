"""An ordinary SIGTERM, which the server handles and after which it closes the client, bills the work (CL22).

A FastAPI application under uvicorn has a model's stream in a background task: a prompt of 1,000 tokens and
a reply of 500 so far. uvicorn gets SIGTERM, and the lifespan closes the client. uvicorn then raises the signal
again, so no exit hook runs. The estimates must be billed, or named in the log or by close.
CONTROL=1: SIGINT, after which exit hooks do run.
"""

import signal
import time

from callers_kit import CONTROL, figures, model_limits, python_caller, start_nodes
from harness import eventually, require, verdict

SOURCE = """
import asyncio, contextlib, logging, os, uvicorn
from fastapi import FastAPI
from tallyhall import AsyncClient, ModelCall

logging.basicConfig()

async def job(client):
    amounts = {"input_tokens": 1000, "output_tokens": 1000}
    async with client.stream_reservation("acme", amounts, ttl=3) as hold:
        call = ModelCall(hold, "word" * 1000)
        call.openai({"object": "chat.completion.chunk", "choices": [{"index": 0, "delta": {"content": "abc," * 500}}]})
        print("began")
        await asyncio.sleep(600)

@contextlib.asynccontextmanager
async def lifespan(app):
    async with AsyncClient(os.environ["URL"]) as client:
        app.state.job = asyncio.create_task(job(client))
        yield
    print("closed")

uvicorn.run(FastAPI(lifespan=lifespan), port=int(os.environ["PORT"]) + 20, log_level="warning")
"""

start_nodes()
model_limits("acme")
caller = python_caller(SOURCE)
caller.expect("began")
time.sleep(2)
caller.process.send_signal(signal.SIGINT if CONTROL else signal.SIGTERM)
caller.expect("closed")
caller.wait()
require(eventually(lambda: not figures("acme", "held")["input_tokens"], 20), "the hold did not end")
billed, is_named = figures("acme"), "input_tokens" in caller.log()
verdict(
    f"close returned, exit {caller.process.returncode}; of 1000 + 500 tokens "
    f"{billed['input_tokens']} + {billed['output_tokens']} are billed; named in the log: {is_named}",
    billed["input_tokens"] != 1000 and not is_named,
)
