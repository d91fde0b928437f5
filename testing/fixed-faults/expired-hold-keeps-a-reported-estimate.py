"""A model's call is billed its usage, and no more.

The client is closed under a stream with an estimate of 1,000 input tokens. The node is then
paused for longer than the hold lasts, and the usage says 800. CONTROL=1: the node is not paused.
"""

import time

from callers_kit import CONTROL, figures, freeze, model_limits, python_caller, start_nodes, wake
from harness import verdict

SOURCE = """
import os
from tallyhall import Client, ModelCall

client = Client(os.environ["URL"])
with client.stream_reservation("acme", {"input_tokens": 1000, "output_tokens": 500}, ttl=3) as hold:
    call = ModelCall(hold, "word" * 1000)
    client.close()
    print("closed"), input()
    call.used(800, 0, 20)
"""

nodes = start_nodes()
model_limits("acme")
caller = python_caller(SOURCE)
caller.expect("closed")
if not CONTROL:
    freeze(nodes)
    time.sleep(12)
    wake(nodes)
    time.sleep(3)
caller.tell()
caller.wait()
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
