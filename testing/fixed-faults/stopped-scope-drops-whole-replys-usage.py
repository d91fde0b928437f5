"""A model's whole reply is billed by its own usage (CL32), and work that is done is never refused.

An agent makes whole calls of 10 input and 400 output tokens in one growing scope, and counts each
as the README says: ModelCall(hold, messages).openai(completion). It goes on until that throws, since
the limit of 1,000 output tokens has run out. CONTROL=1: the limit is large, and it ends after 5 calls.
"""

from callers_kit import CONTROL, LARGE, figures, node_caller, python_caller, start_nodes
from harness import put, verdict

PYTHON = """
import contextlib, os, time
from types import SimpleNamespace as Fields
from tallyhall import Client, ModelCall, Refused

made, step = 0, {"output_tokens": 500}
with Client(os.environ["URL"]) as client, contextlib.suppress(Refused):
    with client.stream_reservation("python", {"input_tokens": 10} | step, grow_by=step) as hold:
        while made < 5:
            time.sleep(1)
            made += 1
            usage = Fields(prompt_tokens=10, completion_tokens=400, prompt_tokens_details=None)
            ModelCall(hold, "word" * 10).openai(Fields(usage=usage, choices=[]))
print(made)
"""
TYPESCRIPT = """
import { Client, ModelCall } from "tallyhall";

let made = 0;
const growBy = { output_tokens: 500 };
await new Client(process.env.URL).withStreamReservation("typescript", { input_tokens: 10, ...growBy }, { growBy }, async (hold) => {
  while (made < 5) {
    const completion = await sleep(1000, { usage: { prompt_tokens: 10, completion_tokens: 400 }, choices: [] });
    made++;
    new ModelCall(hold, "word".repeat(10)).openai(completion);
  }
}).catch(() => {});
console.log(`${made}`);
"""

start_nodes()
programs, results = {"python": (python_caller, PYTHON), "typescript": (node_caller, TYPESCRIPT)}, {}
for name, (start, source) in programs.items():
    put(name, LARGE, name="input_tokens")
    put(name, LARGE if CONTROL else 1000, name="output_tokens")
    results[name] = 400 * int(start(source).line()), figures(name)["output_tokens"]
verdict(
    f"output tokens (by the model's usage, billed): {results}",
    any(a != b for a, b in results.values()),
)
