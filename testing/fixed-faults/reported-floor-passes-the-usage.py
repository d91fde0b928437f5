"""A model's call is billed its usage and no more, even if its hold expires before the usage comes.

Each client hears streams that come in other pieces than tokens. The node is then paused for longer
than their holds last. The usages are those of the tokenizer o200k_base. CONTROL=1: no pause.
"""

import json
import time

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    java_caller,
    model_limits,
    node_caller,
    python_caller,
    start_nodes,
    wake,
)
from harness import verdict

# The pieces, which come 50 times, and the tokens of each time.
STREAMS = {
    "prose": ([" int", "erna", "tion", "al o", "rgan", "izat", "ion"], 2),
    "japanese": (["あり", "がと", "うご", "ざい", "ます", "。"], 2),
    "blanks": ([*["    "] * 4, "|\n"], 2),
    "smoothed": ([" one", " word ", "each"], 3),
}
PYTHON = """
import json, os, sys
from contextlib import ExitStack
from tallyhall import Client, ModelCall

with Client(os.environ["URL"]) as client, ExitStack() as scopes:
    calls = []
    for name, (pieces, tokens) in json.loads(sys.argv[1]).items():
        amounts = {"input_tokens": 9, "output_tokens": 900}
        hold = scopes.enter_context(client.stream_reservation("python-" + name, amounts, ttl=3))
        calls.append((call := ModelCall(hold), 50 * tokens))
        for piece in pieces * 50:
            call.heard(piece)
    print("heard"), input()
    for call, tokens in calls:
        call.used(9, 0, tokens)
"""
NODE = """
import { Client, ModelCall } from "tallyhall";

const [client, goes] = [new Client(process.env.URL), told()];
const amounts = { input_tokens: 9, output_tokens: 900 };
const streams = Object.entries(JSON.parse(process.argv[2]));
let left = streams.length;
await Promise.all(streams.map(([name, [pieces, tokens]]) =>
  client.withStreamReservation(`node-${name}`, amounts, { ttlMs: 3000 }, async (hold) => {
    const call = new ModelCall(hold);
    for (const piece of Array(50).fill(pieces).flat()) call.heard(piece);
    if (--left === 0) console.log("heard");
    await goes;
    call.used(9, 0, 50 * tokens);
  })));
await client.close();
process.exit();
"""
JAVA = """
class Main {
  static final CompletableFuture<Void> GOES = new CompletableFuture<>();
  static final Semaphore HEARD = new Semaphore(0);

  static CompletableFuture<Void> stream(TallyhallClient client, String name, int tokens, String... pieces) {
    var amounts = Amounts.of(Map.of("input_tokens", 9L, "output_tokens", 900L));
    var terms = ScopeTerms.of("java-" + name, amounts).withTtl(Duration.ofSeconds(3));
    return client.withStreamReservationAsync(terms, hold -> {
      var call = new ModelCall(hold, "");
      for (int i = 0; i < 50; i++) List.of(pieces).forEach(call::heard);
      HEARD.release();
      return GOES.thenRun(() -> call.used(9, 0, 50 * tokens));
    });
  }

  public static void main(String[] arguments) throws Exception {
    try (var client = TallyhallClient.connect(System.getenv("SEED"))) {
      var scopes = List.of(STREAMS);
      HEARD.acquire(scopes.size());
      System.out.println("heard");
      System.in.read();
      GOES.complete(null);
      scopes.forEach(CompletableFuture::join);
    }
  }
}"""

nodes = start_nodes()
right = {
    f"{language}-{name}": 50 * tokens
    for language in ("python", "node", "java")
    for name, (_, tokens) in STREAMS.items()
}
for workspace in right:
    model_limits(workspace)
in_java = (
    f"stream(client, {json.dumps([it, n, *each])[1:-1]})" for it, (each, n) in STREAMS.items()
)
callers = [
    java_caller(JAVA.replace("STREAMS", ", ".join(in_java))),
    python_caller(PYTHON, json.dumps(STREAMS)),
    node_caller(NODE, json.dumps(STREAMS)),
]
for caller in callers:
    caller.expect("heard")
time.sleep(2)
if not CONTROL:
    freeze(nodes)
    time.sleep(12)
    wake(nodes)
    time.sleep(3)
for caller in callers:
    caller.tell()
    caller.wait()
billed = {workspace: figures(workspace)["output_tokens"] for workspace in right}
wrong = {it: f"{billed[it]} for {tokens}" for it, tokens in right.items() if billed[it] != tokens}
verdict(f"{len(wrong)} of {len(right)} streams were billed wrongly: {wrong}", bool(wrong))
