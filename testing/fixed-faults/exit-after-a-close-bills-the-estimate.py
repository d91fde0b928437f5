"""A process that closes its client under a stream, and then exits at once, bills the estimate (CL22).

Each client has a stream with a prompt of 1,000 tokens, whose usage never comes.
"""

from callers_kit import figures, java_caller, model_limits, node_caller, python_caller, start_nodes
from harness import eventually, verdict

PYTHON = """
import os
from tallyhall import Client, ModelCall

client = Client(os.environ["URL"])
with client.stream_reservation("python", {"input_tokens": 1000, "output_tokens": 9}, ttl=3) as hold:
    ModelCall(hold, "word" * 1000)
    client.close()
    os._exit(0)
"""
NODE = """
import { Client, ModelCall } from "tallyhall";

const client = new Client(process.env.URL);
const amounts = { input_tokens: 1000, output_tokens: 9 };
await client.withStreamReservation("node", amounts, { ttlMs: 3000 }, async (hold) => {
  new ModelCall(hold, "word".repeat(1000));
  await client.close();
  process.exit();
});
"""
JAVA = """
class Main {
  public static void main(String[] arguments) {
    var client = TallyhallClient.connect(System.getenv("SEED"));
    var amounts = Amounts.of(Map.of("input_tokens", 1000L, "output_tokens", 9L));
    client.withReservation(Request.Decide.reserve("java", "job", amounts, 3000), hold -> {
      new ModelCall(hold, "word".repeat(1000));
      client.close();
      System.exit(0);
      return null;
    });
  }
}"""
CALLERS = {
    "python": (python_caller, PYTHON),
    "node": (node_caller, NODE),
    "java": (java_caller, JAVA),
}


def billed():
    return {language: figures(language)["input_tokens"] for language in CALLERS}


start_nodes()
for language, (start, source) in CALLERS.items():
    model_limits(language)
    start(source).wait()
is_right = eventually(lambda: set(billed().values()) == {1000}, 15)
verdict(f"the prompts of 1000 tokens are billed as {billed()}", not is_right)
