"""A process that closes its client under a stream, and then signals itself, bills the estimate (CL22).

The caller has imported `raise_signal` by name, so the client does not notice the signal. It misses
`os.killpg` and Node's SIGUSR2 too. CONTROL=1: the caller uses `signal.raise_signal`.
"""

from callers_kit import figures, model_limits, python_caller, start_nodes
from harness import verdict

CALLER = """
import os, signal
from signal import raise_signal
from tallyhall import Client, ModelCall

client = Client(os.environ["URL"])
with client.stream_reservation("acme", {"input_tokens": 1000, "output_tokens": 9}) as hold:
    ModelCall(hold, "word" * 1000)
    client.close()
    print("closed", flush=True)
    (signal.raise_signal if os.environ.get("CONTROL") == "1" else raise_signal)(signal.SIGTERM)
"""

start_nodes()
model_limits("acme")
caller = python_caller(CALLER)
caller.expect("closed")
caller.process.wait(60)
billed = figures("acme")["input_tokens"]
verdict(f"an estimate of 1000 tokens is billed as {billed}", billed != 1000)
