"""What `use` counts is billed, and so is a model's stream that ends without usage.

In each client one scope meters a model's reply of 4,000 bytes, which ends without usage, as after a
hang-up or without include_usage. It then counts 700 more output tokens with `use`, for another step
of the same job. The bill must be 1,000 + 700. With CONTROL=1 the 700 are counted first.
"""

from callers_kit import (
    CONTROL,
    figures,
    java_caller,
    model_limits,
    node_caller,
    python_caller,
    start_nodes,
)
from harness import verdict

start_nodes()
for name in ("python", "node", "java"):
    model_limits(name)


def order(model, step):
    return step + model if CONTROL else model + step


callers = {
    "python": python_caller(
        """
import os
from tallyhall import Client, ModelCall
with Client(os.environ["URL"]) as client:
    with client.stream_reservation("python", {"input_tokens": 10, "output_tokens": 5000}) as hold:
"""
        + order(
            '        ModelCall(hold, "hi").heard("word" * 1000)\n',
            '        hold.use("output_tokens", 700)\n',
        )
        + 'print("done")'
    ),
    "node": node_caller(
        """
import { Client, ModelCall } from "tallyhall";
const client = new Client(process.env.URL);
await client.withStreamReservation("node", { input_tokens: 10, output_tokens: 5000 }, {}, (hold) => {"""
        + order(
            'new ModelCall(hold, "hi").heard("word".repeat(1000));',
            'hold.use("output_tokens", 700);',
        )
        + '}); await client.close(); console.log("done");'
    ),
    "java": java_caller(
        """
class Main {
  public static void main(String[] words) {
    try (var client = TallyhallClient.connect(System.getenv("SEED"))) {
      var amounts = Amounts.of(Map.of("input_tokens", 10L, "output_tokens", 5000L));
      client.withStreamReservation("java", amounts, Duration.ofSeconds(60), hold -> {"""
        + order(
            'new ModelCall(hold, "hi").heard("word".repeat(1000));',
            'hold.use("output_tokens", 700);',
        )
        + 'return 0; }); } System.out.println("done"); } }'
    ),
}
for caller in callers.values():
    caller.expect("done")
billed = {name: figures(name)["output_tokens"] for name in callers}
verdict(f"of 1,700 output tokens, the clients billed {billed}", set(billed.values()) != {1700})
