"""A killed process loses at most its last second of work, and estimates (CL16). Exact usage is no estimate.

A scope makes ten model calls, and each ends with its exact usage of 1,000 input tokens. The process is
killed 3 s after the last. All 10,000 must be billed. The calls are ordinary ones:
  one-token   a classifier's whole reply of one token, given to `used` (all three clients)
  one-chunk   a streamed tool call that comes in one piece, by the manual's recipe for openai-java
  embedding   the `openai` package's embeddings, which have no output
  open-choice a stream whose last chunk has the usage beside an empty choice with no finish_reason
CONTROL=1: the replies have two tokens in two chunks, and the usage's chunk has no choices.
"""

import time

from callers_kit import (
    CONTROL,
    figures,
    java_caller,
    model_limits,
    node_caller,
    python_caller,
    start_nodes,
)
from harness import eventually, require, verdict

PYTHON = """
import os, sys, time
from tallyhall import Client, ModelCall
from openai.types import CreateEmbeddingResponse as Embedding
from openai.types.chat import ChatCompletionChunk as Chunk
workspace, kind, n = sys.argv[1], sys.argv[2], int(sys.argv[3])
with Client(os.environ["URL"]).stream_reservation(workspace, {"input_tokens": 20000, "output_tokens": 500}, ttl=3) as hold:
    for _ in range(10):
        call = ModelCall(hold, "word" * 900)
        if kind == "one-token":
            call.used(1000, 0, n)
        elif kind == "embedding":
            usage = {"prompt_tokens": 1000, "total_tokens": 1000}
            call.openai(Embedding.construct(object="list", data=[], usage=usage)) if n == 1 else call.used(1000, 0, 2 * (n - 1))
        else:
            for _ in range(20):
                call.openai(Chunk.construct(**{"choices": [{"delta": {"content": " hi"}, "finish_reason": None}]}))
            call.openai(Chunk.construct(**{"choices": [{"delta": {}, "finish_reason": "stop"}]}))
            last = [{"delta": {"content": ""}, "finish_reason": None}] if n == 1 else []
            call.openai(Chunk.construct(**{"choices": last, "usage": {"prompt_tokens": 1000, "completion_tokens": 20, "total_tokens": 1020}}))
    print("done")
    time.sleep(60)
"""
NODE = """
import { Client, ModelCall } from "tallyhall";
const [workspace, kind, n] = process.argv.slice(2);
await new Client(process.env.URL).withStreamReservation(workspace, { input_tokens: 20000, output_tokens: 500 }, { ttlMs: 3000 }, async (hold) => {
  for (let i = 0; i < 10; i++) {
    const call = new ModelCall(hold, "word".repeat(900));
    if (kind === "one-token") call.used(1000, 0, +n);
    else {
      for (let j = 0; j < 20; j++) call.openai({ choices: [{ delta: { content: " hi" }, finish_reason: null }] });
      call.openai({ choices: [{ delta: {}, finish_reason: "stop" }] });
      call.openai({ choices: n === "1" ? [{ delta: { content: "" }, finish_reason: null }] : [], usage: { prompt_tokens: 1000, completion_tokens: 20, total_tokens: 1020 } });
    }
  }
  console.log("done");
  await sleep(60000);
});
"""
JAVA = """
class Main {
  public static void main(String[] a) throws Exception {
    int n = Integer.parseInt(a[2]);
    var amounts = Amounts.of(Map.of("input_tokens", 20000L, "output_tokens", 500L));
    TallyhallClient.connect(System.getenv("SEED")).withStreamReservation(a[0], amounts, Duration.ofSeconds(3), hold -> {
      for (int i = 0; i < 10; i++) {
        var call = new ModelCall(hold, "word".repeat(900));
        for (int j = 0; a[1].equals("one-chunk") && j < n; j++) call.heard("{\\"city\\":\\"Oslo\\"}");
        call.used(1000, 0, a[1].equals("one-chunk") ? 20 : n);
      }
      System.out.println("done");
      Thread.sleep(60000);
      return null;
    });
  }
}
"""
start_nodes()
cases = [("python", python_caller, PYTHON, k) for k in ("one-token", "embedding", "open-choice")]
cases += [("node", node_caller, NODE, k) for k in ("one-token", "open-choice")]
cases += [("java", java_caller, JAVA, k) for k in ("one-token", "one-chunk")]
callers = {}
for language, start, source, kind in cases:
    model_limits(name := f"{language}-{kind}")
    callers[name] = start(source, name, kind, 2 if CONTROL else 1)
    callers[name].expect("done")
time.sleep(3)
for caller in callers.values():
    caller.kill()
billed = {}
for name in callers:
    require(eventually(lambda: not any(figures(name, "held").values()), 20), "the hold did not end")
    billed[name] = figures(name)["input_tokens"]
verdict(f"billed of 10000 exact input tokens: {billed}", set(billed.values()) != {10000})
