"""A model's call is billed its usage, and no more.

In an outage, a client whose spool is a function is closed under an unchecked stream, which has
an estimate of 1,000 input tokens. The usage then says 800, and all bills are settled.
CONTROL=1: the client is not closed.
"""

from callers_kit import figures, freeze, model_limits, python_caller, start_nodes, wake
from harness import verdict

SOURCE = """
import os
from tallyhall import Client, ModelCall, Unchecked

amounts, queue = {"input_tokens": 1000, "output_tokens": 500}, []
client = Client(os.environ["URL"], unchecked=Unchecked(amounts, queue.append))
with client.stream_reservation("acme", amounts, unchecked_after=0.2) as hold:
    call = ModelCall(hold, "word" * 1000)
    if os.environ.get("CONTROL") != "1":
        client.close()
    call.used(800, 0, 20)
print("ended"), input()
with Client(os.environ["URL"]) as heir:
    assert all([heir.settle(bill) for bill in queue])
print("settled")
"""

nodes = start_nodes()
model_limits("acme")
freeze(nodes)
caller = python_caller(SOURCE)
caller.expect("ended")
wake(nodes)
caller.tell()
caller.expect("settled")
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
