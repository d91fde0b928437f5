"""A scope keeps its hold open while its work runs, and only silent work is stopped.

Three Java jobs start in turn, each reserving all 100 of a limit of 100 and the only place of a
concurrent limit. Each caller waits with orTimeout for 300 ms, and the work runs for 3 s. Only one job
may run. With CONTROL=1 there is no orTimeout.
"""

from callers_kit import CONTROL, figures, java_caller, start_nodes
from harness import put, verdict

start_nodes()
put("acme", 100)
put("acme", 1, "concurrent", "jobs")
caller = java_caller(
    """
class Main {
  public static void main(String[] words) throws Exception {
    var running = new java.util.concurrent.atomic.AtomicInteger();
    try (var client = TallyhallClient.connect(System.getenv("SEED"))) {
      client.charge("acme", Amounts.of("t", 0));
      for (int i = 0; i < 3; i++) {
        var terms = ScopeTerms.of("acme", Amounts.of(Map.of("t", 100L, "jobs", 1L)));
        var job = client.withReservationAsync(terms, hold -> {
          running.incrementAndGet();
          return CompletableFuture.supplyAsync(() -> "done", CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS));
        });
        """
    + ("" if CONTROL else "job.orTimeout(300, TimeUnit.MILLISECONDS);")
    + """
        Thread.sleep(700);
      }
      System.out.println(running.get());
      Thread.sleep(4000);
    }
  }
}
"""
)
running = int(caller.line())
caller.wait()
verdict(
    f"{running} jobs ran at once, and {figures('acme')['t']} are billed on a limit of 100",
    running != 1,
)
