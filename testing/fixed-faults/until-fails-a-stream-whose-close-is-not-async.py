"""`until` returns the same chunks, and ends as its stream does.

An async stream has a plain `close` method, as those do that inherit it from a blocking class. Read to
its end, it must end without an error. With CONTROL=1 its `close` is async.
"""

from callers_kit import CONTROL, python_caller, start_nodes
from harness import put, verdict

start_nodes()
put("acme", 100)
ending = python_caller(f"""
import asyncio, os
from tallyhall import AsyncClient
class Events:
    async def __aiter__(self):
        yield "word"
    {"async " if CONTROL else ""}def close(self):
        pass
async def main():
    async with AsyncClient(os.environ["URL"]) as client:
        async with client.stream_reservation("acme", {{"t": 10}}) as hold:
            stream = hold.until(Events(), lambda _: hold.use("t", 1))
        try:
            print([chunk async for chunk in stream])
        except Exception as error:
            print(repr(error))
asyncio.run(main())
""").line()
verdict(f"the reader got {ending}", ending != "['word']")
