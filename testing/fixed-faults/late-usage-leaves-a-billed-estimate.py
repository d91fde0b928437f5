"""A model's call is billed its usage, and no more.

Python exits under a stream with an estimate of 1,000 input tokens. An exit hook that runs after the
client's then gives the usage, which says 800. CONTROL=1: that hook runs before the client's.
"""

from callers_kit import figures, model_limits, python_caller, start_nodes
from harness import verdict

SOURCE = """
import atexit, os

def finish():
    call.used(800, 0, 20)

is_control = os.environ.get("CONTROL") == "1"
is_control or atexit.register(finish)
from tallyhall import Client, ModelCall
is_control and atexit.register(finish)

amounts = {"input_tokens": 1000, "output_tokens": 500}
scope = Client(os.environ["URL"]).stream_reservation("acme", amounts)
call = ModelCall(scope.__enter__(), "word" * 1000)
print("streaming")
"""

start_nodes()
model_limits("acme")
caller = python_caller(SOURCE)
caller.expect("streaming")
caller.wait()
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
