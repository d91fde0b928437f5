"""A killed caller loses at most its last second of work, also in a model's stream.

A stream with a prompt of 1,000 tokens gives a token every 20 ms, and its caller is killed after 3 s.
The prompt and all tokens but the last second's must be billed. CONTROL=1: the reader hangs up instead.
"""

from callers_kit import CONTROL, figures, model_limits, python_caller, start_nodes
from harness import eventually, require, verdict

SOURCE = """
import os, time
from tallyhall import Client, ModelCall

amounts = {"input_tokens": 1000, "output_tokens": 500}
with Client(os.environ["URL"]).stream_reservation("acme", amounts, ttl=3) as hold:
    call = ModelCall(hold, "word" * 1000)
    for count in range(10_000):
        if count == 150:
            print("streamed")
            if os.environ.get("CONTROL") == "1":
                break
        call.heard("word" if count % 2 else " key")
        time.sleep(0.02)
"""

start_nodes()
model_limits("acme")
caller = python_caller(SOURCE)
caller.expect("streamed")
caller.wait() if CONTROL else caller.kill()
require(eventually(lambda: not any(figures("acme", "held").values()), 20), "the hold did not end")
prompt, reply = (figures("acme")[meter] for meter in ("input_tokens", "output_tokens"))
verdict(
    f"billed {prompt} of the prompt's 1000 tokens, and {reply} of the reply's 150",
    prompt < 1000 or reply < 100,
)
