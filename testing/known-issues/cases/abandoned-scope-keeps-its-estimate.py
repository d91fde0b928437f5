"""A model's call is billed its usage, and no more.

A call in Node.js has an estimate of 1,000 input tokens, and is silent while the process's clock
moves on by 16 minutes. Its usage then says 800. CONTROL=1: the clock moves by 10 minutes.
"""

from callers_kit import CONTROL, figures, model_limits, node_caller, start_nodes
from harness import verdict

SOURCE = """
import { Client, ModelCall } from "tallyhall";
const now = performance.now.bind(performance);
const amounts = { input_tokens: 1000, output_tokens: 500 };
await new Client(process.env.URL).withStreamReservation("acme", amounts, {}, async (hold) => {
  const call = new ModelCall(hold, "word".repeat(1000));
  performance.now = () => now() + 60_000 * process.argv[2];
  await sleep(3000);
  try {
    call.used(800, 0, 20);
  } catch {}
});
console.log("done");
"""

start_nodes()
model_limits("acme")
node_caller(SOURCE, 10 if CONTROL else 16).expect("done")
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
