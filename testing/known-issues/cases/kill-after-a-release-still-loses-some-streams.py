"""A killed caller loses at most its last second, also if somebody has released its hold.

Each scope does 100 tokens of work, is released by another caller, and is killed at least 2 s after both.
  early: a model's stream, released while it waits for its first token.
  spool: a model's stream with a spool folder, released halfway.
  quiet: `use` with the default time to live, released while the work waits, as for a tool.
All 100 must be billed or spooled. CONTROL=1: nobody releases.
"""

import time

from callers_kit import CONTROL, figures, model_limits, python_caller, spooled, start_nodes
from harness import SCRATCH, at_once, eventually, require, settle, verdict

SOURCE = """
import os, sys, time
from tallyhall import Client, ModelCall, Unchecked

case, folder = sys.argv[1:]
amounts = {"input_tokens": 1000, "output_tokens": 1000}
client = Client(os.environ["URL"], unchecked=Unchecked(amounts, folder) if case == "spool" else None)
terms = {"early": {"ttl": 3}, "spool": {"ttl": 3, "unchecked_after": 5}, "quiet": {"ttl": 60}}[case]
with client.stream_reservation(case, amounts, **terms) as hold:
    call = None if case == "quiet" else ModelCall(hold, "word")
    print(hold.key)
    input()
    for _ in range(100):
        if call:
            call.openai({"object": "chat.completion.chunk", "choices": [{"index": 0, "delta": {"content": " abc"}}]})
        else:
            hold.use("output_tokens", 1)
        time.sleep(0.03)
    print("done")
    input()
"""


def run(case):
    model_limits(case)
    caller = python_caller(SOURCE, case, SCRATCH / case)
    key = caller.line()

    def release_if(name):
        time.sleep(1.5)
        if case == name and not CONTROL:
            settle("POST", "/v1/release", {"workspace": case, "key": key})

    release_if("early")
    time.sleep(2)
    caller.tell()
    release_if("spool")
    caller.expect("done")
    release_if("quiet")
    time.sleep(3)
    caller.kill()
    require(
        eventually(lambda: not figures(case, "held")["output_tokens"], 70), "the hold did not end"
    )
    kept = [bill["amounts"]["output_tokens"] for bill in spooled(SCRATCH / case)]
    return case, max([figures(case)["output_tokens"], *kept])


start_nodes()
billed = dict(at_once(run, ("early", "spool", "quiet"), 3))
verdict(f"of 100 tokens each, {billed} are billed or spooled", min(billed.values()) < 100)
