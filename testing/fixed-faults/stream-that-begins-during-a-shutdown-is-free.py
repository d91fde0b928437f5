""" "From the start of [a JVM's] exit, estimates go into running reports" (clients/README.md; CL22, CL32).

A server drains for 8 s after SIGTERM, as Spring's graceful shutdown does, and then ends. One scope is open at the signal,
and its model takes 3 s to begin its answer. It then streams for 5 s, until the exit cuts it off. Its prompt of 1,000 tokens
and about 250 of its reply must be billed, or else logged. The Node.js and Python servers close their client at the signal,
drain, and then send themselves the signal again. CONTROL=1: the model begins 1 s after the signal.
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
from harness import eventually, require, verdict

JAVA = """
class Main {
  public static void main(String[] a) throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      try { Thread.sleep(8000); } catch (InterruptedException e) {}
    }));
    var amounts = Amounts.of(Map.of("input_tokens", 2000L, "output_tokens", 5000L));
    TallyhallClient.connect(System.getenv("SEED")).withStreamReservation(a[0], amounts, Duration.ofSeconds(3), hold -> {
      System.out.println("asking");
      Thread.sleep(Long.parseLong(a[1]));
      var call = new ModelCall(hold, "word".repeat(1000));
      while (true) {
        call.heard(" key");
        Thread.sleep(20);
      }
    });
  }
}
"""
NODE = """
import { Client, ModelCall } from "tallyhall";
const [workspace, ms] = process.argv.slice(2);
const client = new Client(process.env.URL);
process.once("SIGTERM", () => Promise.all([client.close(), sleep(8000)]).then(() => process.kill(process.pid)));
await client.withStreamReservation(workspace, { input_tokens: 2000, output_tokens: 5000 }, { ttlMs: 3000 }, async (hold) => {
  console.log("asking");
  await sleep(+ms);
  const call = new ModelCall(hold, "word".repeat(1000));
  for (;;) {
    call.heard(" key");
    await sleep(20);
  }
});
"""
PYTHON = """
import os, signal, sys, threading, time
from tallyhall import Client, ModelCall
client, told = Client(os.environ["URL"]), threading.Event()
signal.signal(signal.SIGTERM, lambda *_: told.set())
def serve():
    with client.stream_reservation(sys.argv[1], {"input_tokens": 2000, "output_tokens": 5000}, ttl=3) as hold:
        print("asking")
        time.sleep(int(sys.argv[2]) / 1000)
        call = ModelCall(hold, "word" * 1000)
        while True:
            call.heard(" key")
            time.sleep(0.02)
threading.Thread(target=serve).start()
while not told.wait(0.05): pass
client.close()
time.sleep(6)
signal.signal(signal.SIGTERM, signal.SIG_DFL)
signal.raise_signal(signal.SIGTERM)
"""
start_nodes()
callers, wrong = {}, False
for name, start, source in (
    ("java", java_caller, JAVA),
    ("node", node_caller, NODE),
    ("python", python_caller, PYTHON),
):
    model_limits(name)
    callers[name] = start(source, name, 1000 if CONTROL else 3000)
    callers[name].expect("asking")
    callers[name].process.terminate()
for name, caller in callers.items():
    caller.wait()
    require(eventually(lambda: not any(figures(name, "held").values()), 20), "the hold did not end")
    billed, log = figures(name), caller.log()
    print(
        f"{name}: billed {billed['input_tokens']} + {billed['output_tokens']}, and logged {log[:200]!r}"
    )
    wrong |= billed["input_tokens"] < 1000 and "unbilled" not in log
verdict("a stream was neither billed nor logged" if wrong else "all were billed or logged", wrong)
