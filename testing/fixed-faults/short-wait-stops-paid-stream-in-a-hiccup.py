"""A growing scope's work is stopped only if its hold cannot grow within 10 s (CL30).

An admitted stream with ample budget has a wait of 0.3 s. Its customer was denied on another meter
a moment ago, so it may take nothing from the cap. The node is frozen for 3 s as the stream passes
its hold. It must wait, as a scope that fails closed does. CONTROL=1: the scope has no wait.
"""

import time

from callers_kit import freeze, java_caller, node_caller, python_caller, start_nodes, wake
from harness import SCRATCH, put, require, verdict

PYTHON = """
import os, sys, time
from tallyhall import Client, Refused, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 10_000}, sys.argv[1]))
wait = None if os.environ.get("CONTROL") == "1" else 0.3
client.charge("acme", {"t": 0})
with client.stream_reservation("acme", {"t": 10}, grow_by={"t": 10}, unchecked_after=wait) as hold:
    print(client.charge("acme", {"images": 1}).status, hold.unchecked), input()
    stream = hold.until(range(30), lambda _: hold.use("t", 1))
began = time.time()
try:
    print(len(list(stream)), "chunks")
except Refused:
    print(f"stopped after {time.time() - began:.1f} s")
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 10_000 }, spool: process.argv[2] } });
const options = { growBy: { t: 10 }, uncheckedAfterMs: process.env.CONTROL === "1" ? undefined : 300 };
await client.charge("acme", { t: 0 });
const stream = await client.withStreamReservation("acme", { t: 10 }, options, async (hold) => {
  console.log((await client.charge("acme", { images: 1 })).status, `${hold.unchecked}`), await told();
  return hold.until(ReadableStream.from(Array(30).fill(0)), () => hold.use("t", 1));
});
const began = Date.now();
console.log(await stream.pipeTo(new WritableStream()).then(() => "30 chunks", () => `stopped after ${((Date.now() - began) / 1000).toFixed(1)} s`));
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 10_000))));
    var terms = ScopeTerms.of("acme", Amounts.of("t", 10)).growingBy(Amounts.of("t", 10));
    client.charge("acme", Amounts.of("t", 0));
    boolean waits = !"1".equals(System.getenv("CONTROL"));
    var stream = client.withStreamReservation(waits ? terms.uncheckedAfter(Duration.ofMillis(300)) : terms, hold -> {
      System.out.println(client.charge("acme", Amounts.of("images", 1)).status() + " " + hold.unchecked());
      System.in.read();
      return hold.until(IntStream.range(0, 30).boxed().peek(i -> hold.use("t", 1)));
    });
    long began = System.currentTimeMillis();
    try {
      System.out.println(stream.toList().size() + " chunks");
    } catch (RefusedException e) {
      System.out.println("stopped after " + (System.currentTimeMillis() - began) / 100 / 10.0 + " s");
    }
  }
}"""

nodes = start_nodes()
put("acme", 10**6)
put("acme", 0, name="images")
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
callers = {}
for name, (start, source) in programs.items():
    callers[name] = start(source, SCRATCH / name)
    require(callers[name].line().lower() == "denied false", f"the scope in {name} was not admitted")
freeze(nodes)
for caller in callers.values():
    caller.tell()
time.sleep(3)
wake(nodes)
outcomes = {name: caller.line() for name, caller in callers.items()}
verdict(f"in a stall of 3 s: {outcomes}", set(outcomes.values()) != {"30 chunks"})
