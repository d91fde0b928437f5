"""A model's call that ends in a graceful shutdown is billed its usage, also in an outage.

While the node is paused, each client runs a stream unchecked, with a prompt of 1,000 tokens. It is
closed, or its JVM gets SIGTERM. The usage then says that 800 were cached, and the process ends.
Another settles the spool. CONTROL=1: the processes stay for two more seconds.
"""

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    java_caller,
    model_limits,
    node_caller,
    python_caller,
    spooled,
    start_nodes,
    wake,
)
from harness import SCRATCH, eventually, put, require, verdict

PYTHON = """
import os, sys, time
from tallyhall import Client, ModelCall, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"output_tokens": 900}, sys.argv[1]))
amounts = {"input_tokens": 1000, "cached_tokens": 0, "output_tokens": 90}
with client.stream_reservation("python", amounts, unchecked_after=0.2) as hold:
    call = ModelCall(hold, "word" * 1000)
    print("streaming")
    client.close()
    input()
    call.used(1000, 800, 20)
time.sleep(int(sys.argv[2]))
"""
NODE = """
import { Client, ModelCall } from "tallyhall";

const unchecked = { atMost: { output_tokens: 900 }, spool: process.argv[2] };
const client = new Client(process.env.URL, { unchecked });
const amounts = { input_tokens: 1000, cached_tokens: 0, output_tokens: 90 };
await client.withStreamReservation("node", amounts, { uncheckedAfterMs: 200 }, async (hold) => {
  const call = new ModelCall(hold, "word".repeat(1000));
  console.log("streaming");
  await client.close();
  await told();
  call.used(1000, 800, 20);
});
if (+process.argv[3]) await sleep(1000 * process.argv[3]);
process.exit();
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("output_tokens", 900))));
    var served = new Semaphore(0);
    Runtime.getRuntime().addShutdownHook(new Thread(served::acquireUninterruptibly));
    var amounts = Amounts.of(Map.of("input_tokens", 1000L, "cached_tokens", 0L, "output_tokens", 90L));
    client.withStreamReservation(ScopeTerms.of("java", amounts).uncheckedAfter(Duration.ofMillis(200)), hold -> {
      var call = new ModelCall(hold, "word".repeat(1000));
      System.out.println("streaming");
      new Scanner(System.in).nextLine();
      call.used(1000, 800, 20);
      return null;
    });
    Thread.sleep(1000L * Integer.parseInt(arguments[1]));
    served.release();
  }
}"""
HEIR = """
import os, pathlib, sys
from tallyhall import Client

with Client(os.environ["URL"]) as client:
    for file in pathlib.Path(sys.argv[1]).glob("*/*.json"):
        assert client.settle(file.read_text())
print("settled")
"""
CALLERS = {
    "python": (python_caller, PYTHON),
    "node": (node_caller, NODE),
    "java": (java_caller, JAVA),
}

nodes, root = start_nodes(), SCRATCH / "bills"
for language in CALLERS:
    model_limits(language)
    put(language, 10**6, name="cached_tokens")
freeze(nodes)
for language, (start, source) in CALLERS.items():
    caller, folder = start(source, root / language, 2 * CONTROL), root / language
    caller.expect("streaming")
    if language == "java":
        caller.process.terminate()
        require(eventually(lambda at=folder: spooled(at), 20), "the estimate was not spooled")
    caller.tell()
    caller.wait()
wake(nodes)
python_caller(HEIR, root).expect("settled")
right = {"input_tokens": 200, "cached_tokens": 800, "output_tokens": 20, "money": 0}
wrong = {it: billed for it in CALLERS if (billed := figures(it)) != right}
verdict(f"the usage is {right}; billed otherwise: {wrong}", bool(wrong))
