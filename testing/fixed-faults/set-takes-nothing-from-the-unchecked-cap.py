"""A process never has more unbilled unchecked work than `at_most`, here 1,000, and a scope that
does not fit is refused (CL25). "A scope takes its amounts from it, and more if it counts more."

While the node is away, each client opens ten scopes of 100, one after another, and keeps them open.
Each counts 1,000 with `set`, as ModelCall does for a whole reply. The first fills the cap, so no
other may start. CONTROL=1: they count with `use`.
"""

from callers_kit import freeze, java_caller, node_caller, python_caller, start_nodes
from harness import SCRATCH, verdict

PYTHON = """
import contextlib, os, sys
from tallyhall import Client, Refused, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, sys.argv[1]))
scopes, started = contextlib.ExitStack(), 0
with contextlib.suppress(Refused):
    while started < 10:
        hold = scopes.enter_context(client.stream_reservation("acme", {"t": 100}, unchecked_after=0.2))
        started += 1
        hold.use("t", 1000) if os.environ.get("CONTROL") == "1" else hold.set({"t": 1000})
print(started), input()
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 1000 }, spool: process.argv[2] } });
let started = 0;
for (let i = 0; i < 10; i++) {
  await new Promise((go) => client.withStreamReservation("acme", { t: 100 }, { uncheckedAfterMs: 200 }, async (hold) => {
    started++;
    process.env.CONTROL === "1" ? hold.use("t", 1000) : hold.set({ t: 1000 });
    go();
    await sleep(60_000);
  }).catch(go));
}
console.log(`${started}`);
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 1000))));
    var terms = ScopeTerms.of("acme", Amounts.of("t", 100)).uncheckedAfter(Duration.ofMillis(200));
    int started = 0;
    for (int i = 0; i < 10; i++) {
      var go = new CompletableFuture<Integer>();
      client.withStreamReservationAsync(terms, hold -> {
        if ("1".equals(System.getenv("CONTROL"))) hold.use("t", 1000); else hold.set(Amounts.of("t", 1000));
        go.complete(1);
        return new CompletableFuture<Void>();
      }).whenComplete((nothing, refusal) -> go.complete(0));
      started += go.join();
    }
    System.out.println(started);
    System.in.read();
  }
}"""

freeze(start_nodes())
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
work = {
    name: 1000 * int(start(source, SCRATCH / name).line())
    for name, (start, source) in programs.items()
}
verdict(f"unbilled unchecked work, against a cap of 1000: {work}", max(work.values()) > 1000)
