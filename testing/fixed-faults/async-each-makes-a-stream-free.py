"""What `use` counts is billed, and a stream from `until` stops when its hold cannot grow.

An async function is given to `until` as `each`, which its type allows. Python's client may await
it or refuse it. The stream has 300 chunks of one token, on a limit of 100. They must not be served
unbilled. With CONTROL=1 the function is not async.
"""

from callers_kit import CONTROL, figures, python_caller, start_nodes
from harness import put, verdict

ASYNC = "" if CONTROL else "async "
start_nodes()
put("python", 100)
python = python_caller(f"""
import asyncio, os
from tallyhall import AsyncClient, Refused
async def model():
    for _ in range(300):
        await asyncio.sleep(0.002)
        yield "word"
async def main():
    served = 0
    async with AsyncClient(os.environ["URL"]) as client:
        try:
            async with client.stream_reservation("python", {{"t": 20}}, grow_by={{"t": 20}}) as hold:
                {ASYNC}def each(chunk):
                    hold.use("t", 1)
                stream = hold.until(model(), each)
            async for _ in stream:
                served += 1
        except (Refused, TypeError, ValueError):
            pass
    print(served)
asyncio.run(main())
""")
served, billed = int(python.line()), figures("python")["t"]
verdict(f"Python served {served} chunks on a limit of 100, and billed {billed}", billed < served)
