"""A process never has more unbilled unchecked work than `at_most`, here 1,000.

While the node is away, a Java server starts an async scope of 1,000 tokens every 0.4 s. Each waits
6 s for its model, and then counts 1,000. Each result has `orTimeout` of 0.3 s, which by the Javadoc
does not stop work that has started. Only one may run. CONTROL=1: a timeout of a minute.
"""

from callers_kit import CONTROL, freeze, java_caller, spooled, start_nodes
from harness import SCRATCH, put, require, verdict

SOURCE = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 1000))));
    client.charge("acme", Amounts.of("t", 0));
    System.out.println("ready");
    System.in.read();
    var terms = ScopeTerms.of("acme", Amounts.of("t", 1000)).uncheckedAfter(Duration.ofMillis(100));
    var done = new java.util.concurrent.atomic.AtomicLong();
    for (int i = 0; i < 10; i++) {
      client.withStreamReservationAsync(terms, hold -> CompletableFuture.runAsync(() -> {
        hold.use("t", 1000);
        done.addAndGet(1000);
      }, CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS))).orTimeout(Long.parseLong(arguments[1]), TimeUnit.MILLISECONDS);
      Thread.sleep(400);
    }
    Thread.sleep(7000);
    System.out.println(done);
    Thread.sleep(60_000);
  }
}"""

nodes, folder = start_nodes(), SCRATCH / "bills"
put("acme", 10**6)
caller = java_caller(SOURCE, folder, 60_000 if CONTROL else 300)
caller.expect("ready")
freeze(nodes)
caller.tell()
done = int(caller.line())
require(done, "no scope ran")
kept = sum({bill["key"]: bill["amounts"]["t"] for bill in spooled(folder)}.values())
verdict(
    f"{done} tokens were served with no `use` refused, and {kept} are spooled, against a cap of 1000",
    done > 1000,
)
