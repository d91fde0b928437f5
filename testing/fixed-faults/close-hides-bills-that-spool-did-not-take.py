"""`close` throws with any bills that it gave up (CL22).

In each language a scope runs unchecked while the node is away and the spool's disk is full, so its
bill is only in memory. The client is then closed, which ends all tries. The bill is then neither
billed nor spooled, so `close` must throw with it. CONTROL=1: the disk has room.
"""

import resource

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    java_caller,
    node_caller,
    python_caller,
    spooled,
    start_nodes,
    wake,
)
from harness import SCRATCH, put, verdict

PYTHON = """
import os, sys
from tallyhall import Client, Unbilled, Unchecked

client = Client(os.environ["URL"], timeout=2, unchecked=Unchecked({"t": 1000}, sys.argv[1]))
print("ready"), input()
with client.stream_reservation("python", {"t": 100}, unchecked_after=0.3) as hold:
    hold.use("t", 70)
try:
    client.close()
    print("returned")
except Unbilled:
    print("threw")
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { timeoutMs: 2000, unchecked: { atMost: { t: 1000 }, spool: process.argv[2] } });
console.log("ready"), await told();
await client.withStreamReservation("typescript", { t: 100 }, { uncheckedAfterMs: 300 }, (hold) => hold.use("t", 70));
console.log(await client.close().then(() => "returned", () => "threw"));
process.exit();
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED"))).withTimeout(Duration.ofSeconds(2))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 1000))));
    System.out.println("ready");
    System.in.read();
    var terms = ScopeTerms.of("java", Amounts.of("t", 100)).uncheckedAfter(Duration.ofMillis(300));
    client.withStreamReservation(terms, hold -> { hold.use("t", 70); return null; });
    try {
      client.close();
      System.out.println("returned");
    } catch (UnbilledException e) {
      System.out.println("threw");
    }
  }
}"""

nodes, closes = start_nodes(), {}
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
for name in programs:
    put(name, 10**6)
freeze(nodes)
for name, (start, source) in programs.items():
    caller = start(source, SCRATCH / name)
    caller.expect("ready")
    if not CONTROL:
        resource.prlimit(caller.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    caller.tell()
    closes[name] = caller.line()
    caller.wait()
wake(nodes)
lost = [name for name in programs if not spooled(SCRATCH / name) and not figures(name)["t"]]
hidden = [name for name in lost if closes[name] != "threw"]
verdict(
    f"neither billed nor spooled: {lost}; close returned normally all the same: {hidden}", hidden
)
