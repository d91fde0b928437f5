"""A killed caller loses no call that has ended with its usage.

A scope has a meter for cached tokens. A reply comes in one chunk, and its usage names none of them,
as the first of a usage in every chunk might. The caller is killed 2 s later. CONTROL=1: two chunks.
"""

import time

from callers_kit import CONTROL, figures, model_limits, python_caller, start_nodes
from harness import eventually, put, require, verdict

SOURCE = """
import os, sys, time
from tallyhall import Client, ModelCall

amounts = {"input_tokens": 1000, "cached_tokens": 0, "output_tokens": 500}
with Client(os.environ["URL"]).stream_reservation("acme", amounts, ttl=3) as hold:
    call = ModelCall(hold, "word" * 1000)
    for _ in range(int(sys.argv[1])):
        call.heard("a few words")
    call.used(800, 0, 20)
    print("done")
    time.sleep(60)
"""

start_nodes()
model_limits("acme")
put("acme", 1000, name="cached_tokens")
caller = python_caller(SOURCE, 2 if CONTROL else 1)
caller.expect("done")
time.sleep(2)
caller.kill()
require(eventually(lambda: not any(figures("acme", "held").values()), 20), "the hold did not end")
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
